"""Items about conflicts, and about moves that do not end."""

from functools import partial
from itertools import islice

from rollcall.model.actions import is_link_down
from rollcall.model.requests import Like
from rollcall.model.tables import Key, Row
from rollcall.model.views import QueueItem, ScopeView
from rollcall.replica.columns.shelves import PARENT_COLUMN
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.rows import cards
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.queries import conflicts, item_names, plans, readings
from rollcall.replica.queries.conflicts import Cause
from rollcall.replica.queries.lookups import Lookups
from rollcall.replica.queries.queue.items import Line, blocking, command, make_item, some
from rollcall.replica.queries.queue.spread import Spread
from rollcall.replica.queries.steps import Steps
from rollcall.replica.rules.conflicts.troubles import PARENT_TABLE, Name, power_of
from rollcall.replica.rules.customers import Owners
from rollcall.replica.rules.grants import grounds
from rollcall.replica.rules.moves import traces
from rollcall.replica.rules.verdicts.whereabouts import HOST_COLUMN
from rollcall.replica.rules.world import World

MOST_APART = 10  # More of one class than this are one item.
MOST_SIDES = 10  # That get a command each.
LETTERED_SIDES = 26
_LOST_ADVICE = [
    "If it is on its way, do nothing: this item clears when it arrives.",
    "If it was lost or deleted, `abandon` it. It then reads absent, and its addresses reserved.",
]
_NOUNS = {"ports": "Port", "ips": "Address", "volumes": "Volume", "attachments": "The attachment of VM"}
_CONFLICT_ADVICE = {
    "vms": "deletes the other copy, running or not, and leaves its volumes' data",
    "ports": "unplugs the other copy",
    "ips": "takes the address from the other side",
    "volumes": "detaches it from the other side",
}
_REVERSIBLY = "--reversible", "--out", "plan.json"


def _reversible_advice(table: str) -> str:
    does, undo = ("stops the other copy", "start") if table == "vms" else ("takes the other link down", "link-up")
    return f"Begin with `--reversible`, which only {does}. `{command('plan', undo)}` undoes that. This item stays."


class Troubles:
    """There may be tens of thousands. So an item is weighed first, and written only if it is on the page."""

    def __init__(self, world: World, scopes: dict[str, ScopeView]) -> None:
        self._world, self._scopes, self._rows = world, scopes, Lookups(world)
        self._causes: list[Cause] = []
        self._owners = Owners(world)
        self._steps, self._spread = Steps(self._rows), Spread(world)

    def lines(self, *, grouped: bool, like: str = "", id: str = "") -> list[Line]:
        def only(table: str, key: Key) -> bool:
            return not id.startswith(("conflict:", "moving:")) or id.partition(":")[2] == " ".join(
                readings.words(table, key)
            )

        classes: dict[Like, list[Cause]] = {}
        for cause in conflicts.lasting(self._rows, only):
            if like in ("", cause.like):
                classes.setdefault(cause.like, []).append(cause)
        lines, self._causes = [], [cause for causes in classes.values() for cause in causes]
        for name, causes in classes.items():
            if grouped and len(causes) > MOST_APART:
                lines.append(Line.of(self._group(name, causes)))
            else:
                lines += map(self._line, causes)
        return lines

    def _line(self, cause: Cause) -> Line:
        write, projects = partial(self._item, cause), partial(self._projects, cause)
        return Line(-len(self._spread.of(cause[:2])), item_names.id_of(cause), 1, write, projects, f"like:{cause.like}")

    def _owner(self, claim: Claim) -> str:
        column = next(name for name in ("vm", "port", "volume") if name in claim.row._fields)
        seen = "" if "project" in blanks.unseen(claim.row) else getattr(claim.row, "project", "")
        return seen or self._owners.of(column, getattr(claim.row, column))

    def _projects(self, cause: Cause) -> list[str]:
        claims = [claim for side in cause.sides.values() for claim in side] or self._rows.find(*cause[:2])[-1:]
        of_volume = self._owners.of("volume", cause.key[0]) if cause.table == "volumes" else ""
        return sorted({*map(self._owner, claims), of_volume} - {""})

    def _side(self, table: str, claims: list[Claim]) -> str:
        owners = [f"Project {owner}." for owner in sorted(set(map(self._owner, claims)) - {""})]
        return " ".join([*sorted(_describe(self._rows, table, claim) for claim in claims[:3]), *owners])

    def look_up_holders(self) -> None:
        """Before all the lines are written: the ports and VMs that their evidence names."""
        held: dict[str, list[Row]] = {table: [] for table in JUDGED}
        for cause in self._causes:
            held[cause.table] += [claims[0].row for claims in islice(cause.sides.values(), MOST_SIDES)]
        self._rows.fetch("ports", ports := [row[2:3] for row in held["ips"]])
        vms = [claim.row[2:3] for port in ports for claim in self._rows.find("ports", port)]
        self._rows.fetch("vms", vms + [row[1:2] for row in held["volumes"]])

    def _holding_up(self, item: QueueItem, tainted: set[str]) -> QueueItem:
        item = blocking(item, [self._scopes[name] for name in tainted if name in self._scopes])
        item.weight = len(tainted)  # A conflict keeps scopes from completing, and never closes one.
        return item

    def _group(self, like: Like, causes: list[Cause]) -> QueueItem:
        title, rules = conflicts.CLASSES[like]
        rules = tuple(rule for rule in rules if self._world.state.backup.id or rule not in ("backup", "other"))
        gentle = [rule for rule in rules if plans.can_keep(self._world, self._steps, causes, rule, reversible=True)]
        rules = tuple(rule for rule in rules if plans.can_keep(self._world, self._steps, causes, rule))
        evidence = [f"Such as: {self._item(cause).title}." for cause in causes[:3]]
        commands = [command("queue", "--like", like)]
        evidence += [f"`--keep {rule}` keeps {conflicts.RULES[rule]}." for rule in dict.fromkeys([*gentle, *rules])]
        commands += [command("plan", "conflicts", like, "--keep", rule, *_REVERSIBLY) for rule in gentle]
        commands += [command("plan", "conflicts", like, "--keep", rule, "--out", "plan.json") for rule in rules]
        if rules:
            advice = _CONFLICT_ADVICE.get(causes[0].table, _CONFLICT_ADVICE["volumes"])
            evidence.append(f"`plan` only drafts. Once approved, for each of them it {advice}.")
        evidence += [_reversible_advice(causes[0].table)] * bool(gentle)
        item = make_item(
            "moving" if like == "moves" else "conflict", "", f"{title}: {len(causes):,}", evidence, commands
        )
        item.id, item.count = f"like:{like}", len(causes)
        item.projects = sorted(set[str]().union(*map(self._projects, causes)))
        return self._holding_up(item, self._spread.of_all([cause[:2] for cause in causes]))

    def _item(self, cause: Cause) -> QueueItem:
        world, rows, (table, key, like, sides) = self._world, self._rows, cause
        words, claims = readings.words(table, key), (claim for claims in sides.values() for claim in claims)
        evidence = [_describe(rows, table, claim) for claim in islice(claims, 8)] + _in_the_backup(world, table, key)
        commands = [command("explain", *words)]
        if like == "moves":
            if not sides and (traveller := _traveller(world, table, key)):
                evidence = _between_hosts(world, *traveller) + evidence + _LOST_ADVICE
                commands.append(command("abandon", traveller[1][0]))
            title = f"The migration of {words[0]} {words[1]} has not ended"
        else:
            refusals = {side: self._steps.why_not(table, key, sides, side) for side in _first_sides(world, cause)}
            barred = {side: refusal for side, refusal in refusals.items() if refusal}
            offered = [side for side in refusals if side not in barred]
            gentle = [side for side in refusals if self._steps.is_reversible(table, sides, side)]
            commands += [command("resolve", *words, "--keep", side, *_REVERSIBLY) for side in gentle]
            commands += [command("resolve", *words, "--keep", side, "--out", "plan.json") for side in offered]
            if {each and each.code for each in refusals.values()} == {"may-be-shared"}:
                vms = [vm for vm in refusals if self._steps.can_detach(sides[vm])]
                commands += [command("plan", "detach", vm, "--volume", key[0], "--out", "plan.json") for vm in vms]
                commands += [command("volume", "kind", kind, key[0]) for kind in ("single", "multi")]
            evidence += list(dict.fromkeys(f"{each.message} {each.next_step}" for each in barred.values()))[:2]
            title = _conflict_title(rows, table, key, len(sides))
            if offered and table in _CONFLICT_ADVICE:
                evidence.append(f"`resolve` only drafts a plan. Once approved, it {_CONFLICT_ADVICE[table]}.")
            evidence += [_reversible_advice(table)] * bool(gentle)
            if len(sides) > len(refusals):
                evidence.append(f"The commands name {len(refusals)} of the sides. `--keep` takes any.")
        item = make_item("moving" if like == "moves" else "conflict", " ".join(words), title, evidence, commands)
        item.projects = self._projects(cause)
        if like != "moves":
            item.version = item_names.version_of(world, cause)
            item.sides = [self._side(table, side) for side in islice(sides.values(), LETTERED_SIDES)]
        return self._holding_up(item, self._spread.of((table, key)))


def _first_sides(world: World, cause: Cause) -> list[str]:
    """The safest to keep come first: copies of a VM that are not stopped, then those that a rule would keep."""
    likely = (conflicts.kept_by(world, cause, rule) for rule in conflicts.CLASSES[cause.like].rules)
    sides = list(dict.fromkeys([*filter(None, likely), *cause.sides]))
    if cause.table == "vms":
        sides.sort(
            key=lambda side: min(
                (power_of(each) == "stopped", power_of(each) != "running") for each in cause.sides[side]
            )
        )
    return sides[:MOST_SIDES]


def _traveller(world: World, table: str, key: Key) -> Name | None:
    """The VM or port in the air that this is part of."""
    flying = world.troubles.flying
    if key in flying.get(table, ()) or table not in PARENT_TABLE:
        return flying.get(table, {}).get(key)
    parents = ((claim.row[PARENT_COLUMN[table]],) for claim in world.claims.find(table, key))
    return next(filter(None, map(flying[PARENT_TABLE[table]].get, parents)), None)


def _between_hosts(world: World, table: str, key: Key) -> list[str]:
    history = world.claims.find(table, key)
    holders = [claim.source.host for claim in history if not claim.ending]
    hosts = sorted({left.host for left in traces.travels(world, table, key[0]).in_the_air()} - {""})
    lines = [f"It left {some(hosts)}, and may be on its way to another host."] if hosts else []
    if retired := sorted({claim.source.host for claim in history if claim.ending and claim.ending.why == "retired"}):
        lines.append(f"The retired {some(retired)} had it. Nothing shows whether it was lost there or is on its way.")
    if holders:
        return [*lines, f"No host saw it arrive. What {some(holders)} reports may be a copy, and lacks this."]
    return [*lines, "No host reports it now, and none saw it arrive and then be deleted."]


def _vm(rows: Lookups, vm: str) -> str:
    name = next((claim.row.name for claim in rows.current("vms", (vm,))), "")
    return f"VM {vm} ({name})" if name else f"VM {vm}"


def _conflict_title(rows: Lookups, table: str, key: Key, sides: int) -> str:
    what = _vm(rows, key[0]) if table == "vms" else f"{_NOUNS[table]} {key[-1]}"
    if sides < 2 or table == "attachments":
        return f"{what}: its reports disagree"
    if table == "ips":
        return f"{what} has {sides} holders"
    attached = table == "volumes" and len(rows.current(table, key)) < 2
    return f"{what} is attached in {sides} places" if attached else f"{what} is on {sides} hosts"


def _describe(rows: Lookups, table: str, claim: Claim) -> str:
    row, host = claim.row, claim.source.host + ("" if claim.source.reachable else ", which does not answer,")
    if table == "vms":
        return f"{host} has it, {row.power or 'in an unknown state'}."
    if table == "ips" and claim.role == "binding":
        holder = f"port {row.port}" if row.port else f"card {cards.named(row.attributes)}"
        return f"The registrar {host} binds it to {holder}."
    if table == "ips":
        vm = next((port.row.vm for port in rows.current("ports", (row.port,))), "")
        down = " Its link is down." * grounds.is_cut_off(rows.world, table, row)
        return f"{host} has it on port {row.port}" + (f", of {_vm(rows, vm)}." if vm else ".") + down
    if table == "volumes" and len(rows.current(table, row[:1])) < 2:
        return f"{host} has it attached to {_vm(rows, row.vm)}."
    return f"{host} has it." + " Its link is down." * (table == "ports" and is_link_down(row))


def _in_the_backup(world: World, table: str, key: Key) -> list[str]:
    """It decides nothing, but says which side is the older one."""
    if table == "volumes":
        places = [f"attached to VM {row.vm}" for row in world.backup.find("attachments", key)]
    elif table == "ips":
        places = [f"on port {row.port}" for row in world.backup.find(table, key) if row.port]
    else:
        places = [f"on {row[HOST_COLUMN[table]]}" for row in world.backup.find(table, key)]
    return [f"The backup has it {some(places)}."] if places else []
