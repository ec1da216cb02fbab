"""Real replicas and agents, whose machines print what the lab's OpenStack had. The repair needs no more than that."""

import contextlib

from tests.openstack import samples
from tests.outsider.cloud import ORDER, Cloud, until
from tests.outsider.small_cloud import setting_up

REPAIR = ("export", "--format", "openstack", "--dump", samples.DUMP, "--out", "repair", "--verify")
HAND_BACK = ("handback", "--repair", "repair", "--watch", 1, "--defaults-file")
_OF_THE_EXPORT = ("state", "reason", "source", "report", "from_backup", "proof")


def _machines(export):
    found = {each["host"]: (each["kind"], {}) for each in export.rows("hosts")}
    for table in ("hosts", "vms", "ports", "ips", "subnets", "volumes", "attachments"):
        for cells in export.rows(table, state="live"):
            if (host := cells["source"].removeprefix("agent:")) in found:
                left = (*_OF_THE_EXPORT, *cells["from_backup"].split(), "held")  # No daemon runs here.
                own = {k.removeprefix("attribute_"): v for k, v in cells.items() if v and k not in left}
                found[host][1].setdefault(table, []).append(own)
    return found


def restore(cloud, server, folder):
    """Returns the file that says how to reach the server."""
    (login := folder / "my.cnf").write_text(f"[client]\nsocket={server.folder}/socket\n")
    cloud.cli("backup", "restore", samples.DUMP, "--defaults-file", login)
    return login


@contextlib.contextmanager
def rebuilt(folder):
    with Cloud(folder) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents(_machines(samples.Export("complete", folder / "sample")))
            cloud.cli("backup", "convert", samples.DUMP, "--out", "backup")
            cloud.ready()
            cloud.cli("rebuild", *ORDER)
            until(lambda: cloud.hosts_are("covered"))
        yield cloud
