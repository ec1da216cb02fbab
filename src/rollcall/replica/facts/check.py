"""What is true of the stored state after every entry, whatever the log holds.

Each invariant is one function, which yields the things that break it. A check looks at every host and request, so a
running store makes none. The ledger's tests and the simulator make one after each entry.
"""

from collections import Counter
from collections.abc import Callable, Iterator

from rollcall.replica.facts.requests.state import Phase
from rollcall.replica.facts.state import State

Invariant = Callable[[State], Iterator[object]]
INVARIANTS: list[Invariant] = []


def broken(state: State) -> list[str]:
    """Returns a line for each thing that breaks an invariant."""
    return [f"{invariant.__name__}: {thing}" for invariant in INVARIANTS for thing in invariant(state)]


def _invariant(function: Invariant) -> Invariant:
    INVARIANTS.append(function)
    return function


@_invariant
def no_position_is_ahead_of_the_log(state: State) -> Iterator[str]:
    """Yields each stored position that is still to come. Whatever waits for a later one would wait too long."""
    history, fleet = state.history, state.fleet
    positions = {"the era": history.cold, "the sync": history.sync_from, "the barrier": state.news.barrier}
    positions |= {"the roll call": fleet.round, "the call that is wanted": fleet.round_wanted}
    positions |= {f"the end of era {era}": index for era, index in history.ended.items()}
    positions |= {f"the return of {host}": index for host, index in history.returned.items()}
    positions |= {f"host {s.host}": max(s.baseline, s.round, s.called) for s in fleet.sources.values()}
    return (name for name, index in positions.items() if index > state.index)


@_invariant
def a_generation_is_signed_and_not_above_the_highest(state: State) -> Iterator[int]:
    """Yields a generation that agents would not take, or that the next one might repeat."""
    epoch = state.epoch
    if bool(epoch.generation) != (epoch.signed is not None) or epoch.generation > epoch.highest_generation:
        yield epoch.generation


@_invariant
def a_source_and_its_connection_name_each_other(state: State) -> Iterator[tuple[int, str, int]]:
    """Yields each source, with a gateway and a connection, that only one of the two sides records."""
    fleet = state.fleet
    by_sources = {(each.id, each.gateway, each.connection) for each in fleet.sources.values() if each.gateway}
    connections = (each for gateway in fleet.gateways.values() for each in gateway.connections.values())
    yield from by_sources ^ {(each.source, each.gateway, each.number) for each in connections if each.source}


@_invariant
def an_expired_gateway_stays_out(state: State) -> Iterator[str]:
    """Yields each gateway that has lost its lease, and is still admitted."""
    yield from state.fleet.gateways.keys() & state.fleet.expired.keys()


@_invariant
def a_reachable_agent_has_reported_in_this_era(state: State) -> Iterator[str]:
    """Yields each host that counts as reachable on the word of a history that may be lost, or with no session."""
    for source in state.fleet.sources.values():
        if source.reachable and not (source.gateway and source.session and source.baseline > state.history.cold):
            yield source.host


@_invariant
def a_retired_source_is_not_connected(state: State) -> Iterator[str]:
    """Yields each host whose retired source could still be heard."""
    return (source.host for source in state.fleet.sources.values() if source.retired and source.gateway)


@_invariant
def each_source_with_pending_steps_is_listed(state: State) -> Iterator[str]:
    """Yields each host whose steps under way the rules would overlook."""
    fleet = state.fleet
    return (source.host for source in fleet.sources.values() if source.pending and source.id not in fleet.with_pending)


@_invariant
def no_job_of_an_earlier_era_goes_on(state: State) -> Iterator[str]:
    """Yields the VM of each job that a lost history may have finished otherwise, and that could still give orders."""
    jobs = state.requests.jobs
    ended = {vm for vm, job in jobs.items() if job.phase is Phase.ENDED}
    yield from (vm for vm, job in jobs.items() if job.asked < state.history.cold and vm not in ended)
    yield from (task.vm for source in state.fleet.sources.values() for task in source.tasks if task.vm in ended)


@_invariant
def a_suspended_attestation_does_not_count(state: State) -> Iterator[str]:
    """Yields each host that counts as off by a word from before the cold start, for which agents have yet to vouch."""
    if state.history.suspension:
        for host in state.history.suspension.attested:
            if state.operator.attested.get(host) and state.map.excused.get(host, 0) < state.history.cold:
                yield host


@_invariant
def a_doubted_retirement_puts_the_list_in_doubt(state: State) -> Iterator[str]:
    """Yields the retired hosts if the list counts as whole, although a lost history may have taken one back."""
    if state.history.retired_in_doubt and not state.history.list_in_doubt:
        yield f"retired are {sorted(state.map.retired)}"


@_invariant
def a_job_has_orders_only_with_a_host(state: State) -> Iterator[str]:
    """Yields the VM of each waiting job that has orders, and of each ordered one that holds no host."""
    for vm, job in state.requests.jobs.items():
        if (job.phase is Phase.WAITING and job.orders) or (job.phase is Phase.ORDERED and not job.host):
            yield vm


@_invariant
def this_era_holds_no_address_for_two_requests(state: State) -> Iterator[tuple[str, str]]:
    """Yields each address that was granted twice. A reservation of a lost history may clash with any."""
    requests = state.requests
    jobs = [job for job in requests.jobs.values() if job.phase is Phase.ORDERED]
    reservations = [each for each in requests.reservations.values() if each.era == state.history.era]
    held = Counter(address for each in (jobs, reservations) for holder in each for address in set(holder.addresses))
    return (address for address, count in held.items() if count > 1)


@_invariant
def a_request_has_at_most_one_outcome(state: State) -> Iterator[str]:
    """Yields the id of each request that has both made a VM and been refused."""
    yield from state.requests.created_terms.keys() & state.requests.refused.keys()


@_invariant
def the_running_plans_are_listed(state: State) -> Iterator[str]:
    """Yields each plan that runs and would never go on, or that has ended and would."""
    running = {plan for plan, run in state.plans.runs.items() if run.progress.state == "running"}
    yield from running ^ set(state.plans.running)


@_invariant
def no_host_is_released_while_provisioning_is_open(state: State) -> Iterator[list[str]]:
    """Yields a batch whose own control plane could give out what Rollcall does."""
    release = state.handback.release
    if release and release.batches and not state.handback.closed:
        yield release.watched_hosts
