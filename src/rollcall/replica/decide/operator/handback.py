"""The operator's part of a hand-back: closing provisioning, signing the release, and giving up."""

from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.model.handback import EMPTY, OTHER_DATABASE
from rollcall.model.signed import Permit, Signed, Warrant, contents
from rollcall.replica.decide import batches, lanes
from rollcall.replica.decide.operator import order
from rollcall.replica.decide.operator.common import Result, name_some, need_rebuild
from rollcall.replica.facts import effects
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.handback import Batch, Release
from rollcall.replica.rules import handing_back
from rollcall.replica.rules.machines import Machines
from rollcall.replica.rules.world import World


def close(world: World, what: requests.Close, secret: bytes, ruling: Ruling) -> Result:
    state = world.state
    if state.handback.closed:
        return "Provisioning was closed already", 0
    if what.generation and handing_back.left_behind(world):
        number = order.advance(world, what.generation, secret, ruling)
        ruling.effects.append(effects.ProvisioningClosed(is_late=True))
        return f"Began a hand-back in generation {number}, for the hosts that the last one left", 0
    need_rebuild(world)
    ruling.effects.append(effects.ProvisioningClosed(is_late=False))
    return "Closed provisioning, for the hand-back", 0


def release(world: World, what: requests.HandBack, ruling: Ruling) -> Result:
    need_rebuild(world)
    state, back, permit = world.state, world.state.handback, contents(what.permit, Permit)
    if (permit.generation, permit.store) != (state.epoch.generation, state.store):
        raise Refused("That was signed for another generation.", code="wrong-generation", next_step="Run it again.")
    if not back.closed or handing_back.draining(world):
        message = "Provisioning is not yet closed and drained."
        raise Refused(message, code="not-drained", next_step="Run `rollcall handback`.")
    if back.release and (stop := back.release.stop) and stop.index != what.despite:
        next_step = "Mend the cause, then run `rollcall handback` with --again."
        raise Refused(f"It has stopped: {stop.why}.", code="stopped", evidence=stop.evidence, next_step=next_step)
    if back.release and not (back.release.stop or back.release.is_over):
        raise Refused("The daemons are being released already.", code="handing-back")
    if unknown := [host for host in permit.kept if host not in world.topology.hosts]:
        raise Refused(f"No such host: {name_some(unknown)}.", code="no-such-host", next_step="See `rollcall hosts`.")
    machines = Machines(world)
    free = handing_back.never_watched(world)
    due = {*free, *handing_back.owed(world), *handing_back.unwatched_servers(world)}
    compared = what.compared if isinstance(what.compared, int) else 0
    apart = {*permit.kept, *handing_back.latecomers(world, compared)}
    hosts = lanes.in_order(world, (each for each in due if handing_back.is_ready(world, machines, each, apart)))
    ruling.effects += batches.recall(world)
    ruling.effects += (effects.PlanLapsed(plan, "The cloud was handed back first.") for plan in state.plans.running)
    ruling.effects.append(effects.ReleaseBegan(what.permit, what.watch_s, hosts, what.stay, compared))
    closed = {*hosts, *free, *handing_back.left(world, compared)}
    ruling.effects += [effects.StampsSigned(what.stamps)] if what.stamps else []
    if what.warrants:
        ruling.effects.append(_warrants(world, what.warrants, closed, compared))
    if isinstance(what.control_plane, str) and what.control_plane:
        known = sorted(world.topology.hosts)
        aliases = {host: names for host in known if (names := handing_back.aliases(world, machines, host))}
        opened = [host for host in known if host not in closed]  # An earlier release may have been cut short.
        ruling.effects.append(effects.ControlPlaneJoined(what.control_plane, sorted(closed), opened, aliases))
        ruling.effects += [effects.LanesLaid(lanes.lay(world, machines, hosts))] * (what.by_evidence is True)
    kept = f", but not of {', '.join(permit.kept)}" * bool(permit.kept)
    return f"Signed the hand-back: {permit.action} the held daemons of {len(hosts):,} hosts{kept}", len(hosts)


def _warrants(world: World, warrants: list[Signed], hosts: set[str], compared: int) -> effects.WarrantsSigned:
    """Spares a host of neutron's server that the database knows, since the operator starts the control plane there."""
    state, late = world.state, set(handing_back.latecomers(world, compared))
    back = state.handback
    left = back.warrants.keys() if back.release or back.is_late else ()  # Before that, a hold's plan gave them.
    known = (host for host in hosts.difference(late, left) if world.topology.answers(host))
    due, places = hosts.difference(host for host in known if handing_back.has_server(world, host)), dict[str, int]()
    for place, warrant in enumerate(contents(each, Warrant) for each in warrants):
        if (warrant.generation, warrant.store) == (state.epoch.generation, state.store):
            places |= {host: place for host in warrant.hosts if host in due}
    return effects.WarrantsSigned(warrants, places)


def hear(world: World, what: requests.ControlPlaneSays, ruling: Ruling) -> Result:
    """Records the control plane's word, without whatever is about an earlier attempt or question."""
    release = world.state.handback.release
    if not (release and (release.control_plane or what.stamps) and release.began == what.release):
        raise Refused("That release is over.", code="overtaken", next_step="Run `rollcall handback`.")
    if what.stamps:
        return _hear_of_the_stamps(world, release, what.stamps == "shown", ruling)
    said = []
    if what.closed or what.opened:
        ruling.effects.append(effects.SchedulingSet(what.closed, what.opened))
        said += [f"its scheduler leaves out {name_some(release.to_close)}"] * bool(what.closed and release.to_close)
        said += [f"its scheduler may use {name_some(what.opened)}"] * bool(what.opened)
    asked_for = [each for each in release.causes.questions if what.asked_for.get(each.id) == each.index]
    denied = [each for each in release.causes.questions if what.denied.get(each.id) == each.index]
    if asked_for or denied:
        ruling.effects.append(effects.CausesAnswered(*({q.id: q.index for q in each} for each in (asked_for, denied))))
        said += [f"it knows the cause of {name_some([each.words for each in asked_for])}"] * bool(asked_for)
        said += [f"nobody asked for {name_some([each.words for each in denied])}"] * bool(denied)
    said += _hear_of_a_lane(world, release, what, ruling) if not release.stop else []
    return f"The control plane says: {'; '.join(said) or 'nothing new'}", len(said)


def _hear_of_the_stamps(world: World, release: Release, are_shown: bool, ruling: Ruling) -> Result:
    if are_shown:
        ruling.effects.append(effects.StampsShown())
    elif not (release.stop or release.is_over):
        passed = f"Hosts that have passed, and whose daemons may act on it: {len(world.state.handback.released):,}."
        ruling.effects += batches.stop_all(world, OTHER_DATABASE, ["It lacks the release's stamp.", passed]).effects
    return f"The control plane says: its database {'still has' if are_shown else 'lacks'} the release's stamp", 1


def _hear_of_a_lane(world: World, release: Release, what: requests.ControlPlaneSays, ruling: Ruling) -> list[str]:
    lane, proposal, batch = what.lane, release.proposals.get(what.lane), release.batches.get(what.lane)
    harms = [f"{host}: {words}" for host, words in what.harms.items()]
    if proposal and proposal.index == what.number and what.daemons == "cleared":
        machines = Machines(world)
        harmful = [host for host in proposal.daemons if host in what.harms]
        threats = {each: what.harms[host] for host in harmful for each in machines.sharing(host)}
        occupied = [host for host in what.occupied if host in proposal.daemons and lane == EMPTY]
        ruling.effects.append(effects.ProposalAnswered(lane, threats, occupied))
        return [f"it foresees {f'harm on {name_some(harms)}' if harms else f'no harm in the next {lane} batch'}"]
    if not (batch and batch.is_running and batch.attempt == what.number) or batch.stop:
        return []
    if what.daemons == "harmful":
        ruling.effects += batches.stop(world, release, lane, "the batch's daemons are about to do harm", harms).effects
    elif what.daemons in _words_awaited(batch):
        ruling.effects.append(effects.DaemonsVouched(what.daemons, lane, what.lead_s))
    else:
        return []
    return [f"the {f'{lane} ' * bool(lane)}batch's daemons are {what.daemons.replace('-', ' ')}"]


def _words_awaited(batch: Batch) -> tuple[str, ...]:
    return ("lapsed", "steady" if batch.called else "done") if batch.at_work else ("at-work",)


def reopen(world: World, ruling: Ruling) -> Result:
    back = world.state.handback
    if not back.closed:
        raise Refused("No hand-back is under way.", code="nothing-to-do")
    ruling.effects += batches.recall(world)
    ruling.effects += batches.to_standby(world) if back.is_late else [effects.ProvisioningReopened()]
    return "Cancelled the hand-back", 0
