"""Starting an approved plan."""

from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.model.signed import Approval, Signed, Warrant, contents, is_on_a_warrant
from rollcall.model.tables import COLUMNS, Tables
from rollcall.replica.decide.operator.common import Result, name_some, need_rebuild
from rollcall.replica.facts import effects
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.rules.world import World


def _is_malformed(tables: Tables) -> bool:
    return any(len(row) != len(COLUMNS.get(table, ())) + 1 for table, rows in tables.items() for row in rows)


def _warranted(world: World, steps: list[Approval], signed: list[Signed]) -> list[str]:
    """Returns the hosts that the plan's warrants name. No agent checks the date of these, or of a step on one."""
    warrants, own = [contents(each, Warrant) for each in signed], [step for step in steps if is_on_a_warrant(step)]
    hosts, first = [host for warrant in warrants for host in warrant.hosts], steps[0]
    drafted = world.state.store, first.generation, first.drafted
    is_foreign = any(
        first.action != "hold" or (each.store, each.generation, each.index) != drafted for each in warrants
    )
    if is_foreign or {step.host for step in own if step.action == "hold"}.difference(hosts):
        next_step = "Draft and approve it with this release's `rollcall`."
        raise Refused("The plan lacks its own warrants.", code="bad-plan", next_step=next_step)
    if (warrants or own) and world.state.at >= first.expires_at:
        raise Refused("The approval has expired.", code="plan-lapsed", next_step="Draft the plan again.")
    return hosts


def apply_plan(world: World, what: requests.Apply, ruling: Ruling) -> Result:
    need_rebuild(world)
    state = world.state
    steps = [contents(signed, Approval) for signed in what.approvals]
    plan = steps[0].plan if steps else ""
    if not steps or any((step.plan, step.step, step.steps) != (plan, n, len(steps)) for n, step in enumerate(steps)):
        message = "The approvals are not all the steps of one plan, in order."
        raise Refused(message, code="bad-plan", next_step="Draft and approve it with this release's `rollcall`.")
    if any(_is_malformed(step.rows) for step in steps if step.action == "start"):
        raise Refused("A step has a malformed row.", code="bad-plan", next_step="Draft it again.")
    if any(step.generation != state.epoch.generation for step in steps):
        raise Refused("The plan is of another generation.", code="plan-lapsed", next_step="Draft it again.")
    if (release := state.handback.release) and not (release.stop or release.is_over):
        raise Refused("Daemons are being released.", code="handing-back", next_step="Wait, or cancel the hand-back.")
    if plan in state.plans.runs:
        raise Refused("This plan has been applied already.", code="plan-used", next_step="Draft it again.")
    if plan in state.plans.trimmed:
        message = "This plan has been applied already, and its result is no longer kept."
        raise Refused(message, code="plan-lapsed", next_step="Draft it again.")
    warranted = _warranted(world, steps, what.warrants)
    ruling.effects.append(effects.PlanBegan(plan, what.approvals, what.side_by_side))
    ruling.effects += [effects.WarrantsAdded(what.warrants)] * bool(warranted)
    actions = [f"({step.step + 1}) {step.action} {step.resource} on {step.host}" for step in steps]
    actions += [f"with warrants for {name_some(warranted)}"] if warranted else []
    return f"Applied plan {plan[:16]}: {', '.join(actions)}", len(steps)
