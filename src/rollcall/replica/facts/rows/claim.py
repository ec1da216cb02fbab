"""A reported row with its source, and the signatures by which a look-up's table gives the type of its rows."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any, Concatenate, Generic, Literal, NamedTuple, ParamSpec, Protocol, cast, overload

from rollcall.model.rows import AttachmentRow, ExportRow, IpRow, PortRow, SubnetRow, VmRow, VolumeRow
from rollcall.model.tables import Row
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.rows.state import Ending

if TYPE_CHECKING:
    from typing_extensions import TypeVar

    R = TypeVar("R", bound=Row, covariant=True, default=Any)  # A bare `Claim` is of any table.
else:
    from typing import TypeVar

    R = TypeVar("R", covariant=True)
P = ParamSpec("P")


class Claim(NamedTuple, Generic[R]):
    number: int
    row: R
    source: Source
    role: Literal["claim", "binding", "witness"]
    ending: Ending | None


def last_mention(rows: list[Claim]) -> int:
    """Returns the log position at which the last of these ended or ceased to be held, or 0."""
    return max((claim.ending.held or claim.ending.log_index for claim in rows if claim.ending), default=0)


class _ClaimsOfTable(Protocol[P]):
    @overload
    def __call__(self, table: Literal["vms"], /, *rest: P.args, **named: P.kwargs) -> list[Claim[VmRow]]: ...
    @overload
    def __call__(self, table: Literal["ports"], /, *rest: P.args, **named: P.kwargs) -> list[Claim[PortRow]]: ...
    @overload
    def __call__(self, table: Literal["ips"], /, *rest: P.args, **named: P.kwargs) -> list[Claim[IpRow]]: ...
    @overload
    def __call__(self, table: Literal["volumes"], /, *rest: P.args, **named: P.kwargs) -> list[Claim[VolumeRow]]: ...
    @overload
    def __call__(
        self, table: Literal["attachments"], /, *rest: P.args, **named: P.kwargs
    ) -> list[Claim[AttachmentRow]]: ...
    @overload
    def __call__(self, table: Literal["exports"], /, *rest: P.args, **named: P.kwargs) -> list[Claim[ExportRow]]: ...
    @overload
    def __call__(self, table: Literal["subnets"], /, *rest: P.args, **named: P.kwargs) -> list[Claim[SubnetRow]]: ...
    @overload
    def __call__(self, table: str, /, *rest: P.args, **named: P.kwargs) -> list[Claim[Any]]: ...


class _RowsOfTable(Protocol[P]):
    @overload
    def __call__(self, table: Literal["vms"], /, *rest: P.args, **named: P.kwargs) -> list[VmRow]: ...
    @overload
    def __call__(self, table: Literal["ports"], /, *rest: P.args, **named: P.kwargs) -> list[PortRow]: ...
    @overload
    def __call__(self, table: Literal["ips"], /, *rest: P.args, **named: P.kwargs) -> list[IpRow]: ...
    @overload
    def __call__(self, table: Literal["volumes"], /, *rest: P.args, **named: P.kwargs) -> list[VolumeRow]: ...
    @overload
    def __call__(self, table: Literal["attachments"], /, *rest: P.args, **named: P.kwargs) -> list[AttachmentRow]: ...
    @overload
    def __call__(self, table: Literal["exports"], /, *rest: P.args, **named: P.kwargs) -> list[ExportRow]: ...
    @overload
    def __call__(self, table: Literal["subnets"], /, *rest: P.args, **named: P.kwargs) -> list[SubnetRow]: ...
    @overload
    def __call__(self, table: str, /, *rest: P.args, **named: P.kwargs) -> list[Any]: ...


def claims_by_table(method: Callable[Concatenate[Any, str, P], list[Claim]]) -> _ClaimsOfTable[P]:
    return cast(_ClaimsOfTable[P], method)


def rows_by_table(method: Callable[Concatenate[Any, str, P], list[Any]]) -> _RowsOfTable[P]:
    return cast(_RowsOfTable[P], method)
