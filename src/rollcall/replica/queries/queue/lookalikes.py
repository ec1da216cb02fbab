"""The item about VMs and ports of the backup that may be reported under other ids."""

from collections.abc import Iterator

from rollcall.model.views import QueueItem, ScopeView
from rollcall.replica.queries.queue import affected
from rollcall.replica.queries.queue.items import blocking, command, make_item
from rollcall.replica.queries.scopes import LOOKALIKE
from rollcall.replica.rules.verdicts import identity, lookalikes
from rollcall.replica.rules.world import World

_SHOWN = 4
_ADVICE = "They read unknown, and keep their addresses and volumes, until you say whether each pair is one thing."
_FACELESS = "If the lost database had each domain's UUID, put it in a `uuid` column of vms.csv and replace the backup."
_NEVER_REUSED = "If no VM ever gets a deleted one's MAC or domain name, `match --all --never-reused` joins {:,}."


def lookalike_items(world: World, scopes: dict[str, ScopeView]) -> Iterator[QueueItem]:
    if not (pairs := identity.open_pairs(world)):
        return
    clear = lookalikes.one_to_one(pairs)
    settled = {(pair.table, pair.listed) for pair in clear}
    others = [pair for pair in pairs if (pair.table, pair.listed) not in settled]
    evidence = [f"{lookalikes.describe(pair)}." for pair in clear[:_SHOWN] + others[:_SHOWN]] + [_ADVICE]
    commands = []
    if clear:
        evidence.append(f"`match --all` joins the {len(clear):,} that are more like each other than like any other.")
        commands.append(command("match", "--all"))
    if others:
        commands += [command("match", others[0].reported, answer) for answer in (others[0].listed, "--new")]
    if (count := len(lookalikes.one_to_one(pairs, never_reused=True))) > len(clear):
        evidence.append(_NEVER_REUSED.format(count))
    evidence += [_FACELESS] * (not all(pair.shared for pair in pairs))
    evidence.append("`match --all --new` says that all which are left are newer than the backup.")
    if all(pair.differences for pair in pairs):  # Else it would be a guess, and one that frees a living VM's address.
        commands.append(command("match", "--all", "--new"))
    count = len({(pair.table, pair.listed) for pair in pairs})
    title = f"VMs or ports of the backup that may be reported under other ids: {count:,}"
    item = make_item("lookalikes", "", title, evidence, commands)
    for kind in ("vm", "port"):
        affected.owning(world, item, (pair.listed for pair in pairs if pair.table == f"{kind}s"), kind)
    yield blocking(item, [scope for scope in scopes.values() if scope.because == LOOKALIKE])
