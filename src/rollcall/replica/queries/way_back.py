"""The checks of readiness for what follows the rebuild. Each needs a `World` that `forecast.rehearse` has played on."""

from collections import Counter, defaultdict

from rollcall.model.machine import DAEMONS_FAULT, UNHOLDABLE
from rollcall.model.recovery import NAME_THE_DAEMON
from rollcall.model.rows import VolumeRow
from rollcall.model.standby import Check, Drift
from rollcall.model.tables import ANY_NETWORK, NO_NETWORK, gathered, unpack_attributes
from rollcall.model.views import Difference
from rollcall.replica.columns.column import view
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.queries import comparison
from rollcall.replica.queries.queue.items import some
from rollcall.replica.rules.grants import room
from rollcall.replica.rules.verdicts import by_path
from rollcall.replica.rules.world import World

SHOWN = 5  # Lines of evidence.
_NO_DISK = "a new VM would have no disk. Set `root_disks` or `volumes` in the libvirt source"
_NO_NETWORK = "a new VM could be wired to no network. Set `networks` in the libvirt source"
_NO_TEMPLATE = "there is no template, so a new VM would have no address filter. Set `templates`"
_NO_IMAGE = "`root_disks` has no image, so a new VM's root disk would be blank"
_NO_ROOM = "there is no room for a new VM"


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
    advice = (
        "Give that storage an `rbd`, `tgt`, `folder` or `exec` source. A `folder` needs `mounted_at` if hypervisors "
        "see it under another path. Until then a rebuild cannot vouch for them."
    )
    return Check(
        name="volumes",
        result="failed" if places else "ok",
        detail=f"{places.total():,} of the backup's {len(keys):,} have no agent",
        evidence=[f"{count:,} on {place}." for place, count in places.most_common(SHOWN)] + [advice] * bool(places),
    )


def daemons(world: World, lacking: list[str], is_none_known: bool) -> Check:
    """Returns the check that each old daemon could be held, and started anew by the hand-back.

    The hosts that are `lacking` one may run one that no agent knows of."""
    faults = {}
    for host, known in sorted(world.topology.hosts.items()):
        about = unpack_attributes(known.row.attributes) if world.topology.answers(host) else {}
        if names := about.get(UNHOLDABLE):
            faults[host] = f"nothing could hold {names}; give its source an `act` script that can `hold`"
        elif fault := about.get(DAEMONS_FAULT):
            faults[host] = fault
    unknown = [f"On {some(lacking)}, no old daemon is known. {NAME_THE_DAEMON}", "If they have none, say --no-daemons."]
    return Check(
        name="daemons",
        result="failed"
        if faults or (is_none_known and world.state.backup.is_a_dump)
        else "warning"
        if lacking
        else "ok",
        detail=f"hosts whose old daemons could not be held, or started anew: {len(faults):,}"
        + f"; hypervisors on which none is known: {len(lacking):,}" * bool(lacking),
        evidence=[f"On {host}, {fault}." for host, fault in list(faults.items())[:SHOWN]] + unknown * bool(lacking),
    )


def provision(world: World) -> Check:
    """Returns the check that libvirt's hosts can build a VM that works. Nothing shows what a script would build."""
    topology, lacks, able = world.topology, defaultdict[str, list[str]](list), []
    hosts = sorted(host for host, known in topology.hosts.items() if known.kind == "hypervisor" and known.reported)
    abouts = {host: unpack_attributes(topology.hosts[host].row.attributes) for host in hosts}
    templates = {name for about in abouts.values() for name in gathered(about, "templates")}
    means_to = False  # Only `networks` shows that. Under OVN alone, OpenStack provisions once it is repaired.
    for host, about in abouts.items():
        fatal, lesser = _faults(about, templates) if "creates_on" in about else ([], [])
        able += [host] * (not fatal)
        means_to |= bool(fatal) and about["creates_on"] not in (NO_NETWORK, ANY_NETWORK)
        for fault in fatal + lesser:
            lacks[fault].append(host)
    agents = filter(None, map(topology.agent, able))
    if able and not any(min(room.free(world, agent)) > 0 for agent in agents):
        lacks[_NO_ROOM] = able
    has_failed = means_to and not able
    return Check(
        name="provision",
        result="failed" if has_failed else "warning" if lacks else "ok",
        detail=f"{len(able):,} of {len(hosts):,} hypervisors could give a new VM a disk and a network",
        evidence=[f"On {some(names)}, {fault}." for fault, names in list(lacks.items())[: 2 * SHOWN]]
        + ["If you only reserve, and build VMs yourself, say --no-provision."] * has_failed,
    )


def _faults(about: dict[str, str], templates: set[str]) -> tuple[list[str], list[str]]:
    """Returns what keeps a host from building any usable VM, and what only from some. `templates` are all hosts'."""
    own, unusable = set(gathered(about, "templates")), set(about.get("unusable_templates", "").split())
    fatal = [_NO_DISK] * (not about.get("disks_from")) + [_NO_NETWORK] * (about["creates_on"] == NO_NETWORK)
    lesser = [f"the template {name} is missing" for name in sorted(templates - own)] if own else [_NO_TEMPLATE]
    lesser += [_NO_IMAGE] * (about.get("disks_from") == "root_disks" and not gathered(about, "images"))
    if unusable:
        (fatal if own <= unusable else lesser).append(f"a template cannot be used: {about.get('unusable_why', '')}")
    return fatal, lesser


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
