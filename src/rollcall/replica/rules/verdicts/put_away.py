"""The volumes of a VM that no host has. It may be shelved, or stopped in a cloud that keeps no domain for it.

No machine can tell that from a VM that was deleted with its volume kept, so its attachments stay reserved until the
operator releases them. `Likeness` must know of all that is read here.
"""

from collections.abc import Sequence

from rollcall.model.rows import AttachmentRow
from rollcall.model.tables import Key
from rollcall.replica.facts.fleet.retirements import has_reported
from rollcall.replica.facts.rows.claim import Claim, last_mention
from rollcall.replica.facts.rows.state import Ending
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.moves import stopped, traces
from rollcall.replica.rules.verdicts import by_path, whereabouts
from rollcall.replica.rules.world import World


def keeps(world: World, key: Key, rows: list[Claim[AttachmentRow]], backup: Sequence[AttachmentRow]) -> bool:
    """Returns whether an attachment that every host has been found to lack stays reserved for its VM."""
    (volume, vm), claims, operator = key, world.claims, world.state.operator
    if operator.released_attachments.get((volume, vm), -1) > last_mention(rows):
        return False
    if vm in operator.abandoned:
        if not (backup and stopped.backup_is_newer(world, operator.abandoned[vm])) or claims.current("vms", (vm,)):
            return False
    elif not (_vanished(world, key) if claims.find("vms", (vm,)) else _was_never_seen(world, backup)):
        return False
    is_gone = not claims.current("volumes", (volume,)) and absences.anywhere(world, "volumes").whole()
    is_gone = is_gone and volume not in world.joins.sharing_a_path
    is_unlisted = not claims.find("volumes", (volume,)) and by_path.host_not_listing(
        world, world.backup.find("volumes", (volume,))
    )
    return not ((is_gone and not is_unlisted) or claims.current("attachments", (volume,)))


def _vanished(world: World, key: Key) -> bool:
    """A VM of the backup left its last host with this attachment or got it later, and was not seen deleted since."""
    vm = key[1]
    if world.claims.current("vms", (vm,)) or not world.backup.find("vms", (vm,)):
        return False
    ends = [(claim.ending, claim) for claim in world.claims.find("vms", (vm,)) if claim.ending]
    last, claim = max(ends, key=lambda end: end[0].log_index)
    if not (stopped.outlives_its_deletion(world, claim) or traces.travels(world, "vms", vm).vanished()):
        return False
    is_listed_since = stopped.may_precede_the_backup(world, last) and bool(world.backup.find("attachments", key))
    return is_listed_since or key in traces.belongings(world, vm)["attachments"]


def may_outlive(world: World, ending: Ending) -> bool:
    """Returns False only if `stopped.outlives_its_deletion` does so for every row that ended so."""
    is_unproven = bool(world.topology.omitting[stopped.DELETIONS])
    return ending.why == "deleted" and (is_unproven or stopped.may_precede_the_backup(world, ending))


def _was_never_seen(world: World, backup: Sequence[AttachmentRow]) -> bool:
    hosts = whereabouts.hosts(world, "attachments", backup)
    return bool(backup) and not (hosts and all(is_written_off(world, host) for host in hosts))


def is_written_off(world: World, host: str) -> bool:
    """Returns whether the host was retired without ever reporting, and so with all that the backup puts on it."""
    return host in world.state.map.retired and not has_reported(world, host)
