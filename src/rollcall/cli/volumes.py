"""`rollcall volume`: the operator's word on volumes."""

from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from rollcall.cli.common import ConfigOption, JsonOption, WhyOption, connect, in_turn, print_json, say
from rollcall.model import requests
from rollcall.model.errors import BadInput
from rollcall.model.views import Decided, Reading

if TYPE_CHECKING:
    from rollcall.client import Client

app = typer.Typer(help="Say what no machine can tell of a volume.")


def _decide_each(client: "Client", ids: list[str], act: Callable[[list[str]], requests.Act], why: str) -> list[Decided]:
    """A decision holds only so many."""
    step = requests.MAX_VOLUMES
    return in_turn(lambda first: client.decide(act(ids[first : first + step]), why), range(0, len(ids), step))


def _tell(decisions: list[Decided], summary: str, json: bool) -> None:
    count = sum(each.count for each in decisions)
    whole = Decided(
        index=max((each.index for each in decisions), default=0), summary=f"{summary}: {count:,}", count=count
    )
    if json:
        return print_json(whole)
    say(whole.summary)


@app.command()
def kind(
    kind: Annotated[Literal["single", "multi"], typer.Argument(help="Whether one VM may have it, or several.")],
    volumes: Annotated[list[str], typer.Argument(metavar="VOLUME...")],
    why: WhyOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Declare volumes single-attach or multi-attach, where their storage cannot tell."""
    decisions = _decide_each(connect(config), volumes, lambda some: requests.VolumeKind(kind=kind, volumes=some), why)
    _tell(decisions, f"Volumes declared {kind}-attach", json)


def _each_reserved(client: "Client", kind: requests.Kind) -> Iterator[Reading]:
    cursor = "start"
    while cursor:
        page = client.listing(requests.Filter(kind=kind, state="reserved", limit=10_000, cursor=cursor))
        yield from page.readings
        cursor = page.next


def _reserved(client: "Client") -> list[str]:
    """Returns the reserved volumes, but for those of a VM that the backup has as stopped."""
    uses, stopped = list(_each_reserved(client, "attachment")), {vm.id for vm in _each_reserved(client, "vm")}
    return sorted({use.within for use in uses} - {use.within for use in uses if use.id in stopped})


@app.command()
def release(
    volumes: Annotated[list[str] | None, typer.Argument(metavar="[VOLUME]...")] = None,
    every: Annotated[
        bool, typer.Option("--all", help="Every volume that is reserved, but for those of stopped VMs.")
    ] = False,
    why: WhyOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Free volumes that are kept for VMs which no host has, and which nobody saw deleted."""
    if bool(volumes) == every:
        raise BadInput("name the volumes, or give --all")
    client = connect(config)
    ids = list(dict.fromkeys(volumes)) if volumes else _reserved(client)
    _tell(_decide_each(client, ids, lambda some: requests.ReleaseVolumes(volumes=some), why), "Volumes released", json)
