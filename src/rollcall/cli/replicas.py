"""Changing the replicas of a cluster that serves. Those that sign run beside the site's authority/ folder."""

import shlex
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from rollcall.cli.common import (
    DEFAULT_SITE,
    ConfigOption,
    JsonOption,
    SiteOption,
    connect,
    print_json,
    print_table,
    say,
)
from rollcall.cli.enroll import BindOption, GatewayCountOption
from rollcall.client import Client
from rollcall.model.errors import BadInput, Unavailable
from rollcall.model.replicas import Addresses, Members
from rollcall.model.signed import Admission, Removal, Signed, sign
from rollcall.replica.server.layout import Site, require_empty

app = typer.Typer(help="List, add, remove and replace replicas, while the cluster serves.")

POLL_S = 0.2
Number = Annotated[int, typer.Argument(min=0, help="The replica's number.")]
Port = Annotated[
    int | None, typer.Option(min=1, max=65_400, help="The first of its six ports. Default: as `init` chose them.")
]
Zone = Annotated[str, typer.Option(metavar="NAME", help="The site or room that it is in.")]
Timeout = Annotated[float, typer.Option(min=0, metavar="SECONDS", help="After this long, exit with 6.")]


def _show(members: Members) -> None:
    rows = [
        (each.replica, each.role, each.health, each.becomes, each.zone, each.addresses.api if each.addresses else "")
        for each in members.members
    ]
    print_table(["replica", "role", "health", "becomes", "zone", "api"], rows)
    if members.removed:
        say(f"Removed, and no longer needed: {', '.join(map(str, members.removed))}.")
    if members.waiting_for:
        say(f"The change waits for {members.waiting_for}.", color="yellow")


def _open(site: Path, client: Client) -> tuple[Site, Members]:
    """The site also hears of changes that were made without it."""
    cluster, members = Site.load(site), client.change_members()
    cluster.changes.learn(client.directory.documents)
    return cluster, members


def _removal(cluster: Site, members: Members, number: int) -> Signed:
    addresses = cluster.everyone | {each.replica: each.addresses for each in members.members if each.addresses}
    if number not in addresses:
        raise BadInput(f"there is no replica {number}", next_step="See `rollcall replicas list`.")
    return sign(Removal(number, addresses[number]), cluster.authority.operator_key)


def _forgotten(cluster: Site, members: Members, numbers: Sequence[int]) -> list[Signed]:
    """A store that was restored from before these replicas were added is told of them along with their removal."""
    unknown = set(numbers).difference(members.removed, (each.replica for each in members.members))
    return [sign(Admission(n, cluster.everyone[n]), cluster.authority.operator_key) for n in sorted(unknown)]


def _admissions(cluster: Site, members: Members, hosts: Sequence[str], port: int | None, zone: str) -> list[Admission]:
    """A learner whose folder was never written is one that an interrupted command added. It is taken up again."""
    learners = [each for each in members.members if each.role == "learner" and each.becomes == "voter"]
    unfinished = [Admission(m.replica, m.addresses, m.zone) for m in learners if m.addresses]
    unfinished = [each for each in unfinished if each.replica not in cluster.everyone]
    present = cluster.members | {each.replica: each.addresses for each in members.members if each.addresses}
    number = 1 + max(*cluster.everyone, *present, *members.removed)
    admissions = []
    for host in hosts:
        if admission := next((each for each in unfinished if each.addresses.host == host), None):
            unfinished.remove(admission)
        else:
            admission, number = Admission(number, cluster.place(host, number, port, present.values()), zone), number + 1
        present[admission.replica] = admission.addresses
        admissions.append(admission)
    return admissions


def _without_gateways(addresses: Addresses) -> Addresses:
    return msgspec.structs.replace(addresses, agents="")


def _admit(
    client: Client,
    site: Path,
    hosts: Sequence[str],
    replaced: Sequence[int],
    port: int | None,
    zone: str,
    bind: str,
    gateways: int,
    json: bool,
    spare: bool = False,
) -> None:
    """No folder is written until the cluster has taken its number, so no two machines ever hold one."""
    cluster, members = _open(site, client)
    removals = [_removal(cluster, members, number) for number in replaced]
    if gone := set(replaced).intersection([*members.removed, *cluster.changes.removed]):
        raise BadInput(f"replica {min(gone)} is removed or replaced already", next_step="See `rollcall replicas list`.")
    admissions = [
        msgspec.structs.replace(each, spare=spare, replaces=next(iter(replaced), None))
        for each in _admissions(cluster, members, hosts, port, zone)
    ]
    if not gateways:
        admissions = [msgspec.structs.replace(a, addresses=_without_gateways(a.addresses)) for a in admissions]
    configs = [cluster.server_config(each.replica) for each in admissions]
    for config in configs:
        require_empty(config.parent)
    signed = [sign(each, cluster.authority.operator_key) for each in admissions]
    members = client.change_members(signed + _forgotten(cluster, members, replaced), removals)
    cluster.changes.learn(signed + removals)
    for admission, config in zip(admissions, configs, strict=True):
        cluster.write_replica(config.parent, admission.replica, gateways, bind)
    if json:
        return print_json({"replicas": [each.replica for each in admissions], "servers": configs, "members": members})
    say("Move (never copy) each new replica's folder to its machine, and start it there:")
    for host, config in zip(hosts, configs, strict=True):
        say(f"  {shlex.join(['rollcall', 'server', '--config', str(config)])}    # on {host}")
    if any(each.replica == admissions[0].replica and each.role == "spare" for each in members.members):
        return say("Once a spare has caught up, it takes the vote of any replica that stays dead.")
    say("They vote once all have caught up. Then `rollcall replicas wait` ends.")
    for number in replaced:
        say(f"Until then replica {number} keeps its vote, so leave it running if it works. Then it is out for good.")


def _wait(client: Client, timeout_s: float, json: bool) -> None:
    deadline = time.monotonic() + timeout_s
    while (members := client.change_members()).waiting_for:
        if time.monotonic() > deadline:
            next_step = "It goes on by itself. Run `rollcall replicas wait`."
            raise Unavailable(f"the change waits for {members.waiting_for}", code="uncertain", next_step=next_step)
        time.sleep(POLL_S)
    (print_json if json else _show)(members)


@app.command("list")
def list_replicas(config: ConfigOption = None, json: JsonOption = False) -> None:
    """Show the replicas, as the one that answers knows and hears them. It needs no quorum."""
    client = connect(config)
    client.status()  # So that one with a quorum answers, if there is one.
    (print_json if json else _show)(client.members())


@app.command()
def add(
    hosts: Annotated[list[str], typer.Option("--host", metavar="HOST", help="Its name or address. Repeatable.")],
    spare: Annotated[bool, typer.Option("--spare", help="They vote only in place of replicas that stay dead.")] = False,
    port: Port = None,
    zone: Zone = "",
    bind: BindOption = "",
    gateways: GatewayCountOption = 2,
    site: SiteOption = DEFAULT_SITE,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Add replicas, and write a folder for each. They get their votes together, once all have caught up."""
    _admit(connect(config), site, hosts, (), port, zone, bind, gateways, json, spare)


@app.command()
def replace(
    number: Number,
    host: Annotated[str, typer.Option("--host", metavar="HOST", help="The new one's name or address.")],
    port: Port = None,
    zone: Zone = "",
    bind: BindOption = "",
    gateways: GatewayCountOption = 2,
    site: SiteOption = DEFAULT_SITE,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Move a replica, live or dead, to a new address. A new one, with a new number, catches up and takes its vote."""
    _admit(connect(config), site, [host], [number], port, zone, bind, gateways, json)


@app.command()
def remove(
    numbers: Annotated[list[int], typer.Argument(min=0, help="The replicas' numbers.")],
    timeout: Timeout = 60,
    site: SiteOption = DEFAULT_SITE,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Remove replicas for good, and wait until they may be stopped. Spares take their votes. Three voters stay."""
    client = connect(config)
    cluster, members = _open(site, client)
    removals = [_removal(cluster, members, number) for number in numbers]
    client.change_members(_forgotten(cluster, members, numbers), removals)
    cluster.changes.learn(removals)
    _wait(client, timeout, json)


@app.command("zone")
def set_zone(
    name: Annotated[str, typer.Argument(help="What can fail as one, such as a site or a room.")],
    numbers: Annotated[list[int], typer.Argument(min=0, help="The replicas' numbers.")],
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Say which zone replicas are in, so that spares keep the votes spread over the zones."""
    client = connect(config)
    members = client.change_members(zones=dict.fromkeys(numbers, name), after=client.change_members().configuration)
    (print_json if json else _show)(members)


@app.command()
def wait(timeout: Timeout = 600, config: ConfigOption = None, json: JsonOption = False) -> None:
    """Wait until a quorum has saved the end of the change that is under way."""
    _wait(connect(config), timeout, json)
