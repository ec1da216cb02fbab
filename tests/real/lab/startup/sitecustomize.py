"""Python runs this first in each of OpenStack's programs. The gains are in journal/openstack-oracle.md."""

import sys
from importlib.machinery import PathFinder, SourceFileLoader


class PromptReplies(SourceFileLoader):
    """Up to 2026.1, oslo.messaging looks for a call's reply only twice a second. This makes it 50 times."""

    @classmethod
    def find_spec(cls, name, path, target=None):
        if name != "oslo_messaging._drivers.amqpdriver":
            return None
        spec = PathFinder.find_spec(name, path)
        spec.loader = cls(name, spec.origin)
        return spec

    def get_code(self, name):
        return self.source_to_code(self.get_source(name).replace("time.sleep(0.5)", "time.sleep(0.02)"), self.path)


sys.meta_path.insert(0, PromptReplies)
