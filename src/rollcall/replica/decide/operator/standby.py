"""What a standby takes: each night's backup, and the few decisions that keep its picture of the cloud true."""

from rollcall.model import requests
from rollcall.model.errors import BadInput, Refused
from rollcall.model.tables import COLUMNS, KINDS, LIVE_ONLY
from rollcall.model.views import Trial
from rollcall.replica.columns.column import view
from rollcall.replica.decide.operator.common import Result
from rollcall.replica.facts import effects
from rollcall.replica.facts.backup import only_records
from rollcall.replica.facts.backup.state import Next
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.facts.rows.reported import CURRENT
from rollcall.replica.facts.standby import Name
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.world import World

OWN = requests.OnDrift, requests.NoteTrial
ALLOWED = requests.Close, requests.RollCall, requests.Revoke, requests.Retire, requests.Abandon, requests.Match, *OWN
FEWEST_ROWS = 10  # A table with fewer can halve in a day.
MOST_AHEAD_S = 3600  # Until its date, a backup would pass for fresh, and keep every later one out.


def need_standby(world: World) -> None:
    if not world.state.stands_by:
        next_step = "See `rollcall diff`." if world.state.epoch.signed else "Run `rollcall standby --backup BACKUP`."
        raise Refused("This store does not stand by.", code="not-standby", next_step=next_step)


def admit(world: World, what: requests.Act) -> None:
    if isinstance(what, OWN):
        need_standby(world)
    comes_with_an_order = isinstance(what, requests.Roster) and what.order and (what.order.generation or what.observed)
    if world.state.stands_by and not (isinstance(what, ALLOWED) or comes_with_an_order):
        raise Refused(
            "This store stands by, and that is for a rebuild. Nothing was changed.",
            code="standby",
            next_step="If the database is lost, run `rollcall rebuild` first.",
        )


def check(world: World, order: requests.Rebuild, changes_backup: bool) -> None:
    state = world.state
    if order.standby:
        if order.generation or requests.is_being_read(order.backup) or not (order.backup and order.taken_at):
            raise Refused("A standby takes a whole backup with its date, and no generation.", code="bad-order")
        _check_successor(world, order)
    elif state.stands_by and not order.generation and changes_backup:
        raise Refused(
            "This store stands by, and would rebuild from a backup that was only meant to be looked at.",
            code="standby",
            next_step="To make it the standby's backup, give it to `rollcall standby`.",
        )
    elif order.generation and state.backup.next and not (state.backup.id or order.backup or order.replace):
        raise Refused(
            "The standby's only backup never arrived whole. Nothing was changed.",
            code="no-backup",
            next_step="Give one with --backup. To go without, add --replace-backup.",
        )
    elif state.stands_by and changes_backup and not order.replace:
        if state.standby.arrivals:
            raise Refused(
                "This store stands by with another backup. Nothing was changed.",
                code="other-backup",
                next_step="Run `rollcall rebuild` with no --backup. If yours is newer, first give it to "
                "`rollcall standby`, which checks it. To take it unchecked, add --replace-backup.",
            )
        if order.rows:  # The store still has the backup of the last rebuild.
            _check_size(world, order)


def _check_successor(world: World, order: requests.Rebuild) -> None:
    """A nightly job goes on after the loss. Its dump of an empty or restored database must not cost the good one."""
    if (ahead_s := order.taken_at - world.state.at) > MOST_AHEAD_S:
        raise Refused(
            f"This backup is dated {ahead_s / 3600:,.1f} h ahead of the store's clock, so the last one stays.",
            code="bad-order",
            next_step="Check the clocks, or give --taken-at.",
        )
    if order.taken_at < (taken_at := world.state.backup.taken_at) and not order.replace:
        raise Refused(
            f"This backup is {(taken_at - order.taken_at) / 3600:,.1f} h older than the last, which stays.",
            code="older-backup",
            next_step="To go back to it, add --replace-backup.",
        )
    _check_size(world, order)


def _was_searched(world: World, table: str) -> bool:
    """Whether the backup is still that of a rebuild, now handed back, that left no holder out."""
    state = world.state
    if table not in absences.HOLDERS or not (state.epoch.last_generation and state.backup.index < state.standby.since):
        return False
    hosts = world.topology.hosts
    others = {host for host, each in hosts.items() if each.row.kind in set(KINDS).difference(absences.HOLDERS[table])}
    return others.issuperset(state.handback.left) and all(map(world.topology.sources.get, hosts.keys() - others))


def _can_be_seen(world: World, table: str) -> bool:
    kinds = ("storage",) if table == "volumes" else ("hypervisor",)
    holders = [host for host, each in world.topology.hosts.items() if each.row.kind in kinds]
    return bool(holders) and not any(table in world.topology.unsure.get(host, ()) for host in holders)


def _shrinkage(world: World, table: str, count: int) -> str:
    """Only an agent that saw a row end, or a rebuild that found it nowhere and kept it no longer, excuses its loss."""
    keys, told = view(world.backup.columns.keys[table]), view(world.claims.columns.keys[table])
    keys = keys[~only_records.are_unlisted(world.backup.columns, table)]
    listed, running = len(keys), world.claims.count(table)
    if 2 * count >= listed:
        return ""
    unreported = listed - int(within(keys, told).sum())
    standing = int(within(keys, told[view(world.claims.status[table]) == CURRENT]).sum())
    gone = world.state.standby.released.get(table, 0) if table in ("ips", "attachments") else unreported
    unexplained = max(unreported - gone, 0) if _was_searched(world, table) else unreported
    standing += unexplained
    is_emptied = not count and world.state.stands_by and (unexplained if _can_be_seen(world, table) else unreported)
    if is_emptied or 2 * count < max(standing, min(listed, running)) >= FEWEST_ROWS:
        return f"It has {count:,} rows of {table}. The last had {listed:,}, and agents report {running:,}."
    return ""


def _check_size(world: World, order: requests.Rebuild) -> None:
    found = (_shrinkage(world, table, order.rows.get(table, 0)) for table in COLUMNS if table not in LIVE_ONLY)
    shrunk = list(filter(None, found))
    if shrunk and not order.trust:
        raise Refused(
            "This backup lacks most of a table, so the standby keeps the last one.",
            code="shrunken-backup",
            evidence=shrunk,
            next_step="Check the database and the backup job. If the backup is right, add --trust-backup.",
        )


def _lacks_a_reported_vm(world: World) -> bool:
    reported = view(world.claims.columns.keys["vms"])[view(world.claims.status["vms"]) == CURRENT]
    return not within(reported, view(world.backup.columns.keys["vms"])).all()


def take(world: World, order: requests.Rebuild, ruling: Ruling) -> Result:
    state = world.state
    ruling.effects += [] if state.stands_by else [effects.StoodBy()]
    if not state.standby.arrivals or (order.backup, order.taken_at) != (state.backup.id, state.backup.taken_at):
        cut = max((each.index for each in state.standby.arrivals if each.at < order.taken_at), default=0)
        awaited = Next(
            order.backup, order.parts, order.taken_at, cut, order.is_a_dump, has_disabled=order.has_disabled is True
        )
        awaited.is_checked = state.stands_by and bool(state.backup.id) and state.backup.is_in and not order.trust
        awaited.may_be_a_copy = order.backup == state.backup.id and _lacks_a_reported_vm(world)
        ruling.effects.append(effects.BackupAwaited(awaited))
    return f"Standing by, with backup {order.backup[:16]}", 0


def on_drift(world: World, what: requests.OnDrift, who: str, why: str, ruling: Ruling) -> Result:
    names: list[Name] = sorted({(each.cause, each.kind, each.id, each.within) for each in what.differences})
    listed = ", ".join(" ".join(filter(None, name)) for name in names)
    if isinstance(what, requests.TakeBack):
        ruling.effects.append(effects.TakenBack(names))
        return f"Took back {listed}", len(names)
    if not why.strip():
        raise BadInput("Setting a difference aside needs a reason.", next_step="Give it with --why.")
    if len(world.state.standby.aside.keys() | names) > requests.MAX_DIFFERENCES:
        raise Refused(f"At most {requests.MAX_DIFFERENCES:,} differences can be set aside.", code="too-many")
    ruling.effects.append(effects.PutAside(names, who, why))
    return f"Set aside {listed}", len(names)


def note_trial(world: World, what: requests.NoteTrial, ruling: Ruling) -> Result:
    trial = Trial(
        at=world.state.at,
        verified=what.verified,
        summary=what.summary,
        evidence=what.evidence,
        has_gaps=what.has_gaps,
        took_s=what.took_s if isinstance(what.took_s, float | int) else 0,
    )
    ruling.effects.append(effects.Tried(trial))
    return f"Tried the repair: {what.summary}", 0
