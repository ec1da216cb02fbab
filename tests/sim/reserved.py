"""Which addresses the store must keep back: it knows them to have been in use, and no release has freed them."""

from math import inf

GONE = ("absent", "reserved")


class Reserved:
    def __init__(self, sim):
        self.sim, self.truth = sim, sim.truth
        self._since = {}  # By address: when the store came to know.
        self._releasing = []  # The subnets of releases that have no answer yet.
        self._asked = []  # Every release: its subnet, and when.
        self._copied = []  # The subnets of those that a restored copy may hold.

    def is_kept(self, key, at=inf):
        return key in self._since and self._since[key] <= at

    def ordering(self, backup):
        self._since = {row[:2]: self.sim.clock.now for row in backup.get("ips", ())} | self._since

    def shown(self, key, reading):
        """A restored copy may hold both the end of an address's row and a release that came after it."""
        if not (reading.reason == "unconfirmed" and self._covers(self._copied, key)):
            self._since.setdefault(key, self.sim.clock.now)

    def releasing(self, subnet):
        self._releasing.append(subnet)
        self._asked.append((subnet, self.sim.clock.now))
        self.review(self.sim.reader())

    def released(self, subnet):
        self._releasing.remove(subnet)

    def review(self, reader):
        """A release frees only what is proven to be on no host while it is under way."""
        for key in list(self._since) if self._releasing else ():
            if self._covers(self._releasing, key) and reader.read(("ips", key)).state in GONE:
                del self._since[key]

    def history_lost(self, since):
        self._since = {key: at for key, at in self._since.items() if at < since}
        self._copied = [subnet for subnet, at in self._asked if at <= since]

    def _covers(self, subnets, key):
        return any(not subnet or self.truth.network(subnet) == self.truth.network(key[0]) for subnet in subnets)
