"""The VMs that the backup does not have as running, and that no machine would show.

CloudStack, oVirt and OpenNebula keep no domain for a stopped or suspended VM, so no roll call can prove one gone. It
is *kept*, with all that the backup gives it, until it is seen deleted or the operator abandons it.
"""

from math import inf
from weakref import WeakKeyDictionary

import numpy as np

from rollcall.model.made_up import attribute
from rollcall.model.rows import VmRow
from rollcall.model.tables import COLUMNS, KEY_WIDTH, Key
from rollcall.replica.columns.column import Hashes, Numbers, view
from rollcall.replica.columns.hashing import hash_keys
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.rows.chains import under, within
from rollcall.replica.facts.rows.claim import Claim, last_mention
from rollcall.replica.facts.rows.reported import CURRENT
from rollcall.replica.facts.rows.state import Ending
from rollcall.replica.rules.world import World

STOPPED = "stopped"  # A VM's power, and the word in `omits` of a host that may have such a VM unseen.
DELETIONS = "deletions"  # The word in `omits` of a host that sees only a VM's domain deleted.
TABLES = ("vms", "ports", "ips", "attachments")
AT_REST = (STOPPED, "paused", "")  # The powers of such a VM. A backup that gives none proves no domain either.
_TOLD_WITHIN_S = 60  # A row that ends later than this after a plan's deletion may be a newer domain's.
_listed = WeakKeyDictionary[Columns, Numbers]()  # A backup's columns never change.
_planned = WeakKeyDictionary[Columns, tuple[object, dict[tuple[str, str], float]]]()


def is_kept(world: World, vm: str) -> bool:
    """Returns whether this VM of the backup may be stopped with no domain, and so must not read `absent`."""
    omitting = world.topology.omitting[STOPPED]
    rows = (row for row in world.backup.find("vms", (vm,)) if row.power in AT_REST)
    if not any(not row.host or (row.host in omitting and not _keeps_domain(row.attributes)) for row in rows):
        return False
    if (abandoned := world.state.operator.abandoned.get(vm)) and not backup_is_newer(world, abandoned):
        return False
    claims = world.claims.find("vms", (vm,))
    told = (claim for claim in claims if claim.ending and claim.ending.why in ("", "deleted"))
    last = max(told, key=lambda claim: last_mention([claim]), default=None)
    is_deleted = last and last.ending and last.ending.why and not outlives_its_deletion(world, last)
    return all(claim.ending for claim in claims) and not is_deleted


def outlives_its_deletion(world: World, claim: Claim[VmRow]) -> bool:
    """Returns whether a VM of the backup may live on although a host reported it deleted.

    The backup may be newer. Or the host saw only an undefine, which oVirt also does to stop a VM."""
    if not claim.ending or claim.ending.why != "deleted":
        return False
    if may_precede_the_backup(world, claim.ending):
        return True
    rows = (claim.row, *world.backup.find("vms", (claim.row.vm,)))
    if claim.source.host not in world.topology.omitting[DELETIONS] or any(_keeps_domain(row[-1]) for row in rows):
        return False
    return claim.ending.at > _planned_deletions(world).get((claim.source.host, claim.row.vm), -inf) + _TOLD_WITHIN_S


def _planned_deletions(world: World) -> dict[tuple[str, str], float]:
    """Returns when a plan last deleted each VM, by its host and id."""
    records = world.state.deeds.last, world.state.deeds.present
    basis = [(len(record.deeds), record.deeds[-1:]) for record in records]
    if (known := _planned.get(world.claims.columns)) is None or known[0] != basis:
        deeds = (deed for record in records for deed in record.deeds if deed.action == "delete" and deed.certain)
        found = {(deed.host, deed.subject.id): deed.at for deed in deeds if deed.subject.kind == "vm"}
        known = _planned[world.claims.columns] = basis, found
    return known[1]


def _keeps_domain(attributes: str) -> bool:
    """nova keeps the domain of a stopped VM for as long as that has a host. A backup may say so of any VM."""
    return attribute((attributes,), "manager") == "nova" or attribute((attributes,), "keeps_domain").lower() == "true"


def has_not_run_since(world: World, vm: str) -> bool:
    """Returns whether it is kept, and no host had it after the backup. Its bindings and exports are then no traces."""
    ends = (claim.ending for claim in world.claims.find("vms", (vm,)))
    return is_kept(world, vm) and all(end and may_precede_the_backup(world, end) for end in ends)


def keeps(world: World, table: str, key: Key) -> str:
    """Returns the kept VM that this is, or that the backup gives it to."""
    if table == "vms":
        return key[0] * is_kept(world, key[0])
    rows = world.backup.find(table, key) if table in TABLES else ()
    parents = (("ports", row.port) if table == "ips" else ("vms", row.vm) for row in rows)
    return next(filter(None, (keeps(world, parent, (id,)) for parent, id in parents if id)), "")


def vms(world: World) -> Hashes:
    """Returns all that are kept. Only those that a host or the operator has named are judged one by one."""
    listed, rows = world.backup.columns, _stopped_rows(world.backup.columns)
    if not len(rows):
        return np.zeros(0, np.uint64)
    rows = rows[within(listed.hashes("vms", 1, rows), hash_keys([("",), *zip(world.topology.omitting[STOPPED])]))]
    keys, claims = view(listed.keys["vms"])[rows], world.claims
    newest = claims.columns.index["vms"].newest(keys)
    is_named = (newest >= 0) | within(keys, hash_keys(list(zip(world.state.operator.abandoned))))
    is_running = newest >= 0
    is_running[is_running] = view(claims.status["vms"])[newest[is_running]] == CURRENT
    judged = [key for key in listed.rows("vms", rows[is_named & ~is_running], 1) if is_kept(world, key[0])]
    return np.append(keys[~is_named], hash_keys(judged))


def _stopped_rows(listed: Columns) -> Numbers:
    if listed not in _listed:
        rows = np.sort(np.concatenate([listed.scan("vms", COLUMNS["vms"].index("power"), each) for each in AT_REST]))
        texts, places = listed.values("vms", len(COLUMNS["vms"]), rows)
        has_domain = np.array(list(map(_keeps_domain, texts)), np.bool_)[places]
        _listed[listed] = rows[~has_domain | blanks.are_empty(listed, "vms", "host", rows)]
    return _listed[listed]


def rows(world: World, table: str) -> Numbers:
    """Returns the backup's rows for which `keeps` finds a VM."""
    backup = world.backup
    if table not in TABLES or not len(parents := vms(world)):
        return np.zeros(0, np.int64)
    if table == "ips":
        parents = view(backup.columns.keys["ports"])[under(backup.by_parent("ports"), parents).rows]
    return under(backup.columns.index[table] if table == "vms" else backup.by_parent(table), parents).rows


def keys(world: World, table: str) -> list[Key]:
    return world.backup.columns.rows(table, rows(world, table), KEY_WIDTH[table])


def hashes(world: World, table: str) -> Hashes:
    return world.backup.columns.hashes(table, range(KEY_WIDTH[table]), rows(world, table))


def backup_is_newer(world: World, index: int) -> bool:
    """Returns whether the backup came to a standby, or took the place of a standby's, after that log position."""
    backup, standby = world.state.backup, world.state.standby
    arrivals = standby.arrivals or (standby.interrupted[2] if standby.interrupted else [])
    came = max(backup.index, arrivals[-1].index if arrivals else 0)  # The same rows may have come again.
    return index < came and bool(backup.taken_at or standby.interrupted)


def may_precede_the_backup(world: World, ending: Ending) -> bool:
    """Returns whether a row that ended so may have left before the backup was taken.

    The store may have heard of it long afterwards. It knows only after which roll call the row left.
    """
    return ending.at < world.state.backup.taken_at or backup_is_newer(world, ending.after)
