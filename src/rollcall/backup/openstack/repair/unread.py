"""What a machine has, and no agent reads, counts as different from the dump: neutron must not start on it."""

import msgspec

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.repair import policy
from rollcall.backup.openstack.repair.work import Topic, Work

_SHOWN = [(table, each) for _, table, _, each in policy.entries() if isinstance(each, policy.Shown)]
# The tables of the features that no agent reads under any driver. Only whether they have rows is wanted of them.
FEATURES: dict[type[schema.Record], str] = {
    msgspec.defstruct(table, [("id", str)], bases=(schema.Record,), namespace={"table": table}, frozen=True): each.what  # type: ignore[misc]
    for table, each in _SHOWN
    if not each.read_under
}


def note_unread(work: Work) -> None:
    """An optional feature of which the dump has no row is taken to be out of use, unless a host shows it."""
    neutron = work.databases.one("neutron")
    drivers = work.drivers - {policy.Driver.OVN} if work.northbound else work.drivers
    unread = [each.what for _, each in _SHOWN if each.read_under and not drivers <= set(each.read_under)]
    unread += [what for kind, what in FEATURES.items() if any(neutron.rows(kind))]
    for what in dict.fromkeys(unread):
        work.note(Topic.KEEP_STOPPED, f"every host: no agent reads {what}, and neutron would set them as in the dump")
    for host, fact in sorted(work.evidence.hosts.items()):
        if fact.as_reported("port_options") and not fact.absent:
            where = "`tag:port-` in dnsmasq's opts files, `id:` in its host files"
            work.note(
                Topic.KEEP_STOPPED, f"{host}: it serves ports' own DHCP options, which are not restored ({where})"
            )
