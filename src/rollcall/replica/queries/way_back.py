"""The checks of readiness for what follows the rebuild. Each needs a `World` that `forecast.rehearse` has played on."""

from collections import Counter

from rollcall.model.rows import VolumeRow
from rollcall.model.standby import Check, Drift
from rollcall.model.tables import ANY_NETWORK, NO_NETWORK, gathered, unpack_attributes
from rollcall.model.views import Difference
from rollcall.replica.columns.column import view
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.queries import comparison
from rollcall.replica.queries.queue.items import some
from rollcall.replica.rules.verdicts import by_path
from rollcall.replica.rules.world import World

SHOWN = 5  # Lines of evidence.
_NO_DISK = "a new VM would have no disk. Set `root_disks` or `volumes` in the libvirt source"
_NO_NETWORK = "a new VM could be wired to no network. Set `networks` in the libvirt source"
_NO_TEMPLATE = "there is no template, so a new VM would have no address filter. Set `templates`"


def volumes(world: World) -> Check:
    """Returns the check that an agent lists the storage of each volume in the backup."""
    listed, topology = world.backup.columns, world.topology
    keys = view(listed.keys["volumes"])
    is_seen = within(keys, view(world.claims.columns.keys["volumes"]))
    seen, unseen = (list(map(VolumeRow._make, listed.rows("volumes", at.nonzero()[0]))) for at in (is_seen, ~is_seen))
    storage = {host for host, known in topology.hosts.items() if known.kind == "storage" and host in topology.sources}
    read = {row.host for row in seen} | (topology.sources.keys() - topology.omitting["volumes"])
    read.update([""] * bool(storage))

    def has_no_agent(row: VolumeRow) -> bool:
        """One that is missing from storage that an agent lists may just have been deleted, unless it is in use."""
        if world.claims.current("volumes", row[:1]):  # Under the name that its storage has for it.
            return False
        is_used = world.claims.current("attachments", row[:1]) or by_path.user_of_image(world, "volumes", row[:1])
        return bool(row.host not in read or is_used or by_path.host_not_listing(world, [row]))

    places = Counter(row.host or "no named host" for row in unseen if has_no_agent(row))
    advice = "Give that storage a `ceph`, `tgt` or `exec` source. Until then a rebuild cannot vouch for them."
    return Check(
        name="volumes",
        result="failed" if places else "ok",
        detail=f"{places.total():,} of the backup's {len(keys):,} have no agent",
        evidence=[f"{count:,} on {place}." for place, count in places.most_common(SHOWN)] + [advice] * bool(places),
    )


def provision(world: World) -> Check:
    """Returns the check that libvirt's hosts can build a VM that works. Nothing shows what a script would build."""
    topology, lacks, able = world.topology, dict[str, list[str]](), 0
    hosts = sorted(host for host, known in topology.hosts.items() if known.kind == "hypervisor" and known.reported)
    names_networks: dict[str, bool] = {}
    for host in hosts:
        about = unpack_attributes(topology.hosts[host].row.attributes)
        names_networks[host] = about.get("creates_on") not in (NO_NETWORK, ANY_NETWORK)
        faults = {
            _NO_DISK: not about.get("disks_from"),
            _NO_NETWORK: about.get("creates_on") == NO_NETWORK,
            _NO_TEMPLATE: not gathered(about, "templates"),
        }
        own = [fault for fault, applies in faults.items() if applies and "creates_on" in about]
        able += set(own) <= {_NO_TEMPLATE}
        for fault in own:
            lacks.setdefault(fault, []).append(host)
    # Only `networks` shows that a site means to provision. Under OVN alone, OpenStack does so once it is repaired.
    has_failed = not able and any(map(names_networks.get, lacks.get(_NO_DISK, ())))
    return Check(
        name="provision",
        result="failed" if has_failed else "warning" if lacks else "ok",
        detail=f"{able:,} of {len(hosts):,} hypervisors could give a new VM a disk and a network",
        evidence=[f"On {some(names)}, {fault}." for fault, names in lacks.items()]
        + ["If you only reserve, and build VMs yourself, say --no-provision."] * has_failed,
    )


def hand_back(world: World, drift: Drift) -> Check:
    """Returns the check that `compare` could pass, once a reload has brought in what has changed since the backup."""
    found, topology = comparison.compare(world, None).differences, world.topology
    silent = {host for host in topology.hosts if not topology.answers(host)}
    of_places = [each for each in found if each.kind in ("host", "subnet")]
    of_silent = [each for each in of_places if each.kind == "host" and each.id in silent]
    # What is new or gone comes and goes with a day's work. No reload of the VMs mends the rest.
    faults = [
        each
        for each in of_places
        if (each.id not in silent if each.kind == "host" else each.change not in ("created", "gone"))
    ]
    doubts = [each for each in found if each.change == "unknown" and each.kind not in ("host", "subnet")]
    lasting = sum(drift.lasting.values())
    evidence = [_line(each) for each in (*faults, *of_silent, *doubts)[:SHOWN]]
    evidence += [f"Lasting drift, which `rollcall drift list` shows: {lasting:,}."] * bool(lasting)
    if evidence:
        detail = f"`compare` would refuse this database, with {len(found):,} findings"
    else:
        detail = (
            f"your reload must bring in {len(found):,} changes since the backup" if found else "`compare` would pass"
        )
    return Check(
        name="hand-back",
        result="failed" if faults else "warning" if evidence else "ok",
        detail=detail,
        evidence=evidence,
    )


def _line(each: Difference) -> str:
    sides = (f"{name} is {each.after.get(name)}, and {was} in the database" for name, was in each.before.items())
    said = {"changed": "; ".join(sides), "created": "the database lacks it"}.get(each.change, "its state is unknown")
    return f"{each.kind} {each.id}: {each.after.get('why', said)}."
