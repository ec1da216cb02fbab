"""The operator's decisions. Each checks everything before it changes anything, and none can make a conflict live."""

from collections.abc import Callable

from rollcall_v04.model.errors import Refused, RollcallError
from rollcall_v04.model.signed import Approval, Generation, Signed, contents
from rollcall_v04.v03.ledger import first_rules, jobs, lobby, proofs, runs, sessions, upgrade, verdicts
from rollcall_v04.v03.ledger.state import Ending, Run, Source, remember
from rollcall_v04.v03.ledger.world import World
from rollcall_v04.v03.model import requests
from rollcall_v04.v03.model.addresses import canonical_ip
from rollcall_v04.v03.model.tables import COLUMNS, make_row
from rollcall_v04.v03.model.views import AuditRecord, Decided, Problem, Progress

MAX_DECIDED = 10_000
MAX_RUNS = 1000
_BAD_APPROVALS = ("bad-plan", "plan-lapsed", "plan-used")

Result = tuple[str, int]  # A summary, and how many things it concerned.


def decide(world: World, id: str, who: str, why: str, act: Callable[[], Result], needs_rows: bool) -> None:
    state = world.state
    world.effects.finished.append(id)
    if id in state.decided:
        return
    if needs_rows:
        lobby.admit_all(world)
        world.catch_up()
    try:
        summary, count = act()
    except RollcallError as error:
        problem = Problem(code=error.code, message=error.message, evidence=error.evidence, next_step=error.next_step)
        remember(state.decided, id, (None, problem), MAX_DECIDED)
        if error.code in _BAD_APPROVALS:
            world.audit(AuditRecord(index=state.index, at=state.at, kind="turned-away", who=who, what=error.message))
    else:
        remember(state.decided, id, (Decided(index=state.index, summary=summary, count=count), None), MAX_DECIDED)
        world.audit(AuditRecord(index=state.index, at=state.at, kind="decision", who=who, what=summary, why=why))


def _names(names: list[str]) -> str:
    return ", ".join(names[:50]) + (f" and {len(names) - 50} more" if len(names) > 50 else "")


def is_repeat(world: World, order: requests.Rebuild) -> bool:
    """A client that waits long asks another replica too, so the order can come again in the middle of its own storm."""
    return bool(world.state.signed) and order.backup in ("", world.state.backup)


def begin(world: World, order: requests.Rebuild, rules: int) -> Result:
    state, first_order = world.state, not world.state.ordered
    other_backup = bool(order.backup) and order.backup != state.backup
    if other_backup and state.backup and state.signed and not state.backup_missing:
        raise Refused(
            "This store has been rebuilt from another backup, whose addresses it holds reserved.",
            code="other-backup",
            next_step="Run `rollcall rebuild` with that backup or with none, or start a new store.",
        )
    if state.signed and not order.generation:
        raise Refused("The rebuild is under way, so it is too late to only observe.", code="already-ordered")
    if order.generation and not state.signed:
        _advance(world, order.generation, above=order.backup_epoch)
    elif not state.ordered:
        state.ordered = True
        _regrant(world, lambda source: True)
    if first_order:
        if rules != state.rules:
            upgrade.take_up_rules(world)
        _ask_the_blind(world)
    state.highest_generation = max(state.highest_generation, order.backup_epoch)
    if other_backup:
        world.backup.clear()
        world.troubles.backup_changed()
        state.backup, state.backup_parts, state.backup_missing = order.backup, order.parts, set(range(order.parts))
        state.backup_index = state.index
    what = f"rebuild in generation {state.generation}" if state.signed else "observation"
    return f"Ordered the {what}, with " + (f"backup {state.backup[:16]}" if state.backup else "no backup"), 0


def _ask_the_blind(world: World) -> None:
    """Some may see by now. They say hello again, and those that are still blind say that too."""
    for source in list(world.state.sources.values()):  # A drop can let a clone in.
        source.sees_again = False
        world.topology.touch(source.host)
        connection = sessions.connection_of(world.state, source)
        if connection and source.trouble_kind == "blind" and not world.state.first_rules:
            sessions.drop(world, connection, "it was blind before the order")


def _regrant(world: World, wanted: Callable[[Source], bool]) -> None:
    world.effects.everyone = True
    for source in world.state.sources.values():
        if wanted(source) and source.trouble_kind != "blind":
            sessions.grant(world, source)


def _advance(world: World, signed: Signed, above: int = 0) -> None:
    state, generation = world.state, contents(signed, Generation)
    if generation.store != state.store:
        raise Refused("That generation was signed for another store.", code="other-store")
    if generation.number <= max(state.highest_generation, above):
        message = f"Generation {generation.number} is not above {max(state.highest_generation, above)}."
        raise Refused(message, code="older-generation", next_step="Run the command again.")
    state.ordered, state.signed, state.rolled_back, state.warm = True, signed, "", False
    state.generation = state.highest_generation = generation.number
    state.sealed, state.untrusted_registrars, state.untrusted_reaches = {}, {}, {}
    for source in state.sources.values():
        source.counted = False
        world.topology.touch(source.host)
    _regrant(world, lambda source: True)


def act(world: World, what: requests.Act) -> Result:
    match what:
        case requests.Epoch():
            return _epoch(world, what.generation)
        case requests.Attest():
            return _attest(world, what)
        case requests.Readmit():
            return _readmit(world, what)
        case requests.Retire():
            return _retire(world, what)
        case requests.Roster():
            return _roster(world, what)
        case requests.Seal():
            return _seal(world, what)
        case requests.Release():
            return _release(world, what)
        case requests.AddSubnet():
            return _add_subnet(world, what)
        case requests.Revoke():
            return _revoke(world, what)
        case requests.Abandon():
            return _abandon(world, what.vm)
        case requests.Apply():
            return _apply(world, what)
        case _:
            sessions.call(world, None)
            return "Called the roll", 0


def _need_rebuild(world: World) -> None:
    if obstacle := proofs.open_for_business(world):
        raise Refused(f"Not yet: {verdicts.why_not_counting(world)}.", code=obstacle.code, next_step=obstacle.next_step)


def _epoch(world: World, signed: Signed) -> Result:
    state, generation = world.state, contents(signed, Generation)
    if not state.signed:
        _need_rebuild(world)
    if (generation.number, generation.store) != (state.generation, state.store):
        _advance(world, signed)
        return f"Advanced the epoch to generation {generation.number}", 0
    state.signed = signed
    _regrant(world, lambda source: not source.obeys)
    return f"Renewed generation {generation.number}", 0


def _chosen(world: World, what: requests.OnHosts) -> list[str]:
    topology = world.topology
    unknown = [f"host {host}" for host in what.hosts if host not in topology.hosts]
    unknown += [f"rack {r}" for r in what.racks if r not in topology.racks and r not in topology.empty_racks()]
    if unknown or not (what.hosts or what.racks):
        message = f"Not known: {_names(unknown)}." if unknown else "Name a host or a rack."
        raise Refused(message, code="no-such-host", next_step="See `rollcall hosts`.")
    named = topology.map.named_hosts
    in_racks = {host for rack in what.racks for host in topology.racks.get(rack, ())}
    cabled = [host for host in topology.racks.get("", ()) if named.get(host) and in_racks.issuperset(named[host])]
    return sorted({*what.hosts, *in_racks, *cabled})


def _is_silent(source: Source) -> bool:
    return not source.gateway or source.quiet


def _write_off(world: World) -> None:
    """Something may have just moved from these hosts to one that has not said so yet, so all must answer again."""
    world.state.written_off = world.state.round_wanted = world.state.index


def _attest(world: World, what: requests.Attest) -> Result:
    hosts = [host for host in _chosen(world, what) if all(map(_is_silent, world.topology.sources.get(host, ())))]
    if not hosts:
        raise Refused("None of those hosts is silent, so none can be off.", code="not-silent")
    for host in hosts:
        world.state.attested[host] = True
        world.topology.touch(host)
    _write_off(world)
    return f"Attested as off and isolated: {_names(hosts)}", len(hosts)


def _readmit(world: World, what: requests.Readmit) -> Result:
    hosts = [host for host in _chosen(world, what) if host in world.state.attested]
    if not hosts:
        raise Refused("None of those hosts is attested.", code="not-attested")
    for host in hosts:
        del world.state.attested[host]
        world.topology.touch(host)
    return f"Readmitted {_names(hosts)}", len(hosts)


def _retire(world: World, what: requests.Retire) -> Result:
    state, topology = world.state, world.topology
    hosts = [h for h in _chosen(world, what) if h not in topology.sources or any(map(_is_silent, topology.sources[h]))]
    if not hosts and not set(what.racks) & set(topology.empty_racks()):
        raise Refused("Every one of those agents still answers.", code="not-silent", next_step="Stop it first.")
    for host in hosts:
        for source in list(filter(_is_silent, topology.sources.get(host, ()))):
            _retire_source(world, source)
        if host not in topology.sources:
            state.map.retired[host] = state.index
            state.attested.pop(host, None)
        topology.locate(host)
    racks = [rack for rack in what.racks if rack not in topology.racks]
    topology.retire_racks(racks, state.index)
    state.removed_index = state.changed_index = state.index
    _write_off(world)
    return f"Retired {_names([*hosts, *(f'rack {rack}' for rack in racks)])}", len(hosts)


def _retire_source(world: World, source: Source) -> None:
    state, claims, peers = world.state, world.claims, world.topology.sources[source.host]
    peers.remove(source)
    if not peers:
        del world.topology.sources[source.host]
    if connection := sessions.connection_of(state, source):
        sessions.drop(world, connection, "it was retired")
    source.retired = True
    jobs.abandon_tasks(world, source)
    for table in COLUMNS:
        numbers = claims.numbers_of(table, source)
        accompanied = claims.accompanied(table, numbers)
        for claim in claims.at(table, numbers):
            if claim.role == "claim" and claim.number in accompanied:  # It may have hidden another's migration.
                claims.touch(table, claim.row)
            after = first_rules.arrival(claims, table, claim) if state.first_rules else source.round
            claims.end(table, claim, Ending(state.index, "retired", 0 if state.first_release else after, state.at))


def _roster(world: World, what: requests.Roster) -> Result:
    rows = [make_row("hosts", fields) for fields in what.hosts]
    for row in rows:
        world.state.map.roster_hosts[row[0]] = row
        world.topology.locate(row[0])
    world.state.roster = True
    return f"Confirmed the list of {len(world.topology.hosts)} hosts", len(world.topology.hosts)


def _seal(world: World, what: requests.Seal) -> Result:
    _need_rebuild(world)
    sealed = []
    for name in what.subnets or world.topology.subnet_names():
        subnet = world.topology.subnet(name)
        if not subnet:
            raise Refused(f"No subnet {name} is known.", code="subnet-unknown")
        proof = proofs.cover_proof(world, subnet)
        if isinstance(proof, str):
            sealed.append(name)
        elif what.subnets:
            evidence = proof.problem().evidence
            raise Refused(f"{proof.message}.", code=proof.code, evidence=evidence, next_step=proof.next_step)
    world.state.sealed |= dict.fromkeys(sealed, world.state.index)
    return f"Sealed {len(sealed)} subnets: {_names(sealed)}", len(sealed)


def can_release(world: World, name: str) -> bool:
    """Whether every address of the subnet that nothing claims or binds reads as reserved."""
    subnet = world.topology.subnet(name)
    return world.cover.reach(subnet).covered() or bool(subnet and verdicts.trusted_registrar(world, subnet))


def _answered(world: World, name: str) -> int:
    """Addresses of the subnet that left their hosts before this have not merely moved, or someone would have said."""
    subnet, index = world.topology.subnet(name), world.state.index
    registrar = verdicts.trusted_registrar(world, subnet) if subnet and world.state.first_rules else None
    return min(index, (registrar or world.cover.reach(subnet)).round)


def _release(world: World, what: requests.Release) -> Result:
    _need_rebuild(world)
    state = world.state
    if what.ips:
        keys = [(what.subnet, canonical_ip(ip)) for ip in what.ips]
        for key in keys:
            verdict = verdicts.judge(world, "ips", key)
            if verdict.state != "reserved":
                raise Refused(f"{key[1]} is {verdict.state}, not reserved: {verdict.because}.", code="not-reserved")
            if bound := world.claims.current("ips", key):
                message = f"{bound[0].source.host} still has a record of {key[1]}."
                raise Refused(message, code="still-bound", next_step="Run `rollcall plan leftovers`.")
        state.released |= dict.fromkeys(keys, state.index)
        return f"Released {_names([ip for _, ip in keys])} in subnet {what.subnet}", len(keys)
    known = sorted({*world.topology.subnet_names(), *world.claims.notes.subnet_numbers})
    if what.subnet and what.subnet not in known:
        raise Refused(f"No subnet {what.subnet} is known.", code="subnet-unknown")
    names = [name for name in ([what.subnet] if what.subnet else known) if can_release(world, name)]
    if what.subnet and not names:
        message = f"Silent hosts could hold the unclaimed addresses of subnet {what.subnet}."
        raise Refused(message, code="subnet-blocked", next_step="See `rollcall queue`.")
    state.released_subnets |= dict.fromkeys(names, state.index)
    state.released_rounds |= {name: max(_answered(world, name), state.released_rounds.get(name, 0)) for name in names}
    state.released = {key: at for key, at in state.released.items() if at > state.released_rounds.get(key[0], 0)}
    return f"Released the unbound reserved addresses of {len(names)} subnets: {_names(names)}", len(names)


def _add_subnet(world: World, what: requests.AddSubnet) -> Result:
    _need_rebuild(world)
    topology = world.topology
    fields = {"subnet": what.subnet, "network": what.network, "cidr": what.cidr, "racks": " ".join(what.racks)}
    row = make_row("subnets", fields)
    if topology.subnet(what.subnet) or what.subnet in world.claims.notes.subnet_numbers:
        raise Refused(f"Subnet id {what.subnet} is in use.", code="subnet-exists", next_step="Choose another id.")
    if unknown := [rack for rack in what.racks if rack not in topology.racks]:
        raise Refused(f"No agent is known in rack {unknown[0]}.", code="no-such-host")
    new = proofs.parse_range(row[2])
    for other in filter(None, map(topology.subnet, topology.subnet_names())):
        old = proofs.parse_range(other.row[2])
        if other.row[1] == what.network and old.version == new.version and old.overlaps(new):
            message = f"{new} overlaps {old}, subnet {other.name} of the same network."
            raise Refused(message, code="subnet-overlaps", next_step="Choose another range.")
    topology.map.added_subnets[what.subnet] = row
    topology.forget_subnet(what.subnet)
    world.state.sealed[what.subnet] = world.state.index
    return f"Added subnet {what.subnet}, {new}, to network {what.network}", 1


def _revoke(world: World, what: requests.Revoke) -> Result:
    serials = {serial.lower().replace(":", "").lstrip("0") for serial in what.serials}
    world.state.revoked |= serials
    for gateway in world.state.gateways.values():
        for connection in [c for c in gateway.connections.values() if c.serial in serials]:
            sessions.drop(world, connection, "its certificate is revoked", barred=True)
    return f"Revoked {_names(sorted(serials))}", len(serials)


def _abandon(world: World, name: str) -> Result:
    state, key = world.state, (name,)
    for table, noun, abandoned in (("vms", "VM", state.abandoned), ("ports", "port", state.abandoned_ports)):
        trouble = world.troubles.found[table].get(key)
        if (
            trouble
            and trouble.root == (table, key)
            and not trouble.sources
            and (table == "vms" or not state.first_rules)
        ):
            abandoned[name] = state.index
            world.claims.touch(table, key)
            return f"Gave up waiting for {noun} {name} to arrive", 1
    raise Refused(f"VM {name} is not between hosts.", code="not-moving")


def _apply(world: World, what: requests.Apply) -> Result:
    _need_rebuild(world)
    state = world.state
    steps = [contents(signed, Approval) for signed in what.approvals]
    numbers = [step.step for step in steps]
    if len({step.plan for step in steps}) != 1 or numbers != list(range(numbers[0], numbers[0] + len(steps))):
        raise Refused("The approvals are not the steps of one plan, in order.", code="bad-plan")
    plan = steps[0].plan
    if any(step.generation != state.generation for step in steps):
        raise Refused("The plan is of another generation.", code="plan-lapsed", next_step="Draft it again.")
    if plan in state.runs:
        raise Refused("This plan has been applied already.", code="plan-used", next_step="Draft it again.")
    for old in [name for name, run in state.runs.items() if run.progress.state != "running"][:-MAX_RUNS]:
        del state.runs[old]
    progress = Progress(plan=plan, state="running", done=0, steps=len(steps))
    run = state.runs[plan] = Run(progress, what.approvals, what.side_by_side)
    runs.advance(world, run)
    actions = [f"{step.action} {step.resource} on {step.host}" for step in steps]
    return f"Applied plan {plan[:16]}: {_names(actions)}", len(steps)
