"""What each reservation gave its caller. A machine cannot know most of that, so it is joined to the VM's rows.

It outlasts the reservation, and yields to a backup that has the VM. See `joins`.
"""

from rollcall.model.request_ids import further_ports, port_for
from rollcall.model.requests import Provision
from rollcall.replica.facts.bounded import remember
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.requests.state import Given, Reservation
from rollcall.replica.facts.rows import renaming

MAX_GIVEN = 100_000


def _new(request: Provision, project: str, ips: list[str]) -> Given:
    ids, subnets = [port_for(request), *further_ports(request)], [port.subnet for port in request.all_ports]
    return Given(request.request, request.name, project, tuple(zip(subnets, ips, ids, strict=True)))


def _rivals(facts: Facts, request: Provision) -> list[Given]:
    return [each for each in facts.state.requests.given.get(request.vm, ()) if each.request != request.request]


def add(facts: Facts, held: Reservation) -> None:
    if (request := held.request).vm not in facts.state.requests.created:
        _save(facts, request.vm, [*_rivals(facts, request), _new(request, held.project, held.ips)])


def confirm(facts: Facts, request: Provision, ips: list[str]) -> None:
    """Records that the VM is this request's, and no rival's."""
    own = (each.project for each in facts.state.requests.given.get(request.vm, ()) if each.request == request.request)
    _save(facts, request.vm, [_new(request, next(own, request.project or request.volume_project), ips)])


def recall(facts: Facts, vm: str, said: Given) -> None:
    _save(facts, vm, [said])


def drop(facts: Facts, request: Provision) -> None:
    _save(facts, request.vm, _rivals(facts, request))


def _save(facts: Facts, vm: str, records: list[Given]) -> None:
    known = facts.state.requests.given
    known.pop(vm, None)
    renaming.rejoin_vms(facts, [vm, *(remember(known, vm, records, MAX_GIVEN) if records else ())])
