"""A job may end before any report has named what it gave out. That stays held until one has, or a roll call of every
hypervisor has shown all that its VM can have."""

from collections.abc import Iterable

from rollcall.model.pending import Pending, of_create
from rollcall.replica.facts.bounded import remember
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.requests.state import Job
from rollcall.replica.facts.state import State

MAX_BROKEN = 100_000


def ordered(job: Job) -> list[Pending]:
    """Returns the rows that the job's create adds, if that has been sent."""
    return [each for _, order in job.orders[:1] if order.action == "create" for each in of_create(order.rows)]


def keep(facts: Facts, rows: Iterable[Pending]) -> None:
    """Holds those of these rows that no report has named."""
    facts.state.requests.unreported += ((facts.state.index, each) for each in rows if not is_named(facts, each))


def note_broken(facts: Facts, notes: Iterable[Pending]) -> None:
    """Notes that the creates among these add nothing more, but were never seen to finish."""
    for each in notes:
        if each.action == "create":
            remember(facts.state.requests.broken, each.owner, None, MAX_BROKEN)


def parts(facts: Facts) -> list[Pending]:
    return [each for _, each in facts.state.requests.unreported if not is_named(facts, each)]


def note_proof(state: State, round: int) -> None:
    """Lets go of the parts whose jobs ended before this call, which every hypervisor has answered."""
    state.requests.unreported = [(index, each) for index, each in state.requests.unreported if index >= round]


def is_named(facts: Facts, part: Pending) -> bool:
    """Returns whether any host's row names this part, ended or not. A binding is not its VM's word."""
    claims, row = facts.claims, part.row
    if part.table == "ips":
        return any(each.row.ip == row[1] and each.role != "binding" for each in claims.children_of("ips", row[2]))
    key = claims.names.own("attachments", row[:2]) if part.table == "attachments" else row[:1]
    return bool(claims.find(part.table, key))
