"""A container as Kolla makes them: the node's network and /run, with a host name and some folders of its own."""

from tests.real.lab.nodes import Node, wait_for


class Container(Node):
    def __init__(self, node, label, *folders, host_pids=False):
        self.name, self.address, self.folder, self.services = node.name, node.address, node.folder, {}
        flags = ["--fork", "--mount", "--uts", "--kill-child", *([] if host_pids else ["--pid", "--mount-proc"])]
        holder = node.start(label, "unshare", *flags, "bash", "-c", "while :; do sleep 3600; done")

        def first_process():
            return [each.parent() for each in holder.children(recursive=True) if each.name() == "sleep"]

        (self._init,) = wait_for(f"container {label}", first_process)
        for folder in folders:
            self.run("mkdir", "-p", folder)
            self.run("mount", "-t", "tmpfs", "-o", "mode=755", "volume", folder)
