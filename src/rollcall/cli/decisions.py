"""The operator's decisions. None touches anything live, and none prompts."""

import textwrap
import time
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollcall.cli.common import ConfigOption, JsonOption, WhyOption, connect, print_json, say
from rollcall.model import requests
from rollcall.model.addresses import canonical_ip
from rollcall.model.errors import BadInput, Refused
from rollcall.model.signed import Generation, sign

if TYPE_CHECKING:
    from rollcall.client import Client

SUMMARY_CHARACTERS = 200  # The audit log and --json have the whole.

Racks = Annotated[list[str] | None, typer.Option("--rack", metavar="RACK", help="A rack. Repeatable.")]
Hosts = Annotated[list[str] | None, typer.Option("--host", metavar="HOST", help="A host. Repeatable.")]

roster = typer.Typer(help="Say which hosts exist.")
subnet = typer.Typer(help="Add address space, so that provisioning goes on while old ranges are blocked.")
epoch = typer.Typer(help="Sign a generation with the operator's key.")


def _decide(client: "Client", what: requests.Act, why: str, json: bool) -> None:
    decided = client.decide(what, why)
    if json:
        print_json(decided)
    else:
        say(textwrap.shorten(decided.summary, SUMMARY_CHARACTERS, placeholder=f" ... ({decided.count:,} in all)"))


def _on_hosts(act: type[requests.OnHosts]) -> Callable[..., None]:
    def command(
        racks: Racks = None,
        hosts: Hosts = None,
        why: WhyOption = "",
        config: ConfigOption = None,
        json: JsonOption = False,
    ) -> None:
        if not (racks or hosts):
            raise BadInput("name at least one --rack or --host")
        _decide(connect(config), act(hosts=hosts or [], racks=racks or []), why, json)

    return command


attest = _on_hosts(requests.Attest)
attest.__doc__ = "Vouch that the silent hosts among these are off, and stay isolated until you readmit them."
readmit = _on_hosts(requests.Readmit)
readmit.__doc__ = "Withdraw an attestation, so that these hosts count again."
retire = _on_hosts(requests.Retire)
retire.__doc__ = "Declare the silent hosts among these gone for good, with all that they held."


@roster.command()
def confirm(
    file: Annotated[Path | None, typer.Argument(help="A hosts.csv with further hosts.")] = None,
    why: WhyOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Confirm that the list of hosts is whole: those that `rollcall hosts` shows, and those in FILE."""
    from rollcall.client.rebuild import read_roster

    _decide(connect(config), read_roster(file) if file else requests.Roster(), why, json)


def seal(
    subnets: Annotated[list[str] | None, typer.Argument(metavar="[SUBNET]...")] = None,
    every: Annotated[bool, typer.Option("--all", help="Every subnet that qualifies.")] = False,
    why: WhyOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Declare the store a subnet's only allocator, so that a silent host no longer blocks it."""
    if bool(subnets) == every:
        raise BadInput("name the subnets, or give --all")
    _decide(connect(config), requests.Seal(subnets=subnets or []), why, json)


def _only_subnet(client: "Client", ips: list[str]) -> str:
    """One address can be in many subnets, and releasing it in one must leave the others alone."""
    found = {each.within for ip in ips for each in client.search(ip) if each.kind == "ip" and each.state == "reserved"}
    if len(found) != 1:
        message = f"these addresses are reserved in {len(found)} subnets. Nothing was changed."
        raise BadInput(message, evidence=sorted(found), next_step="Name one with --subnet.")
    return found.pop()


def release(
    ips: Annotated[list[str] | None, typer.Argument(metavar="[IP]...")] = None,
    subnet: Annotated[str | None, typer.Option(help="Their subnet. With no IP: all that are reserved in it.")] = None,
    every: Annotated[bool, typer.Option("--all", help="Every reserved address.")] = False,
    why: WhyOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Free reserved addresses: those of vanished ports, and those that only the backup names."""
    # To the store an empty subnet means all of them, and an unset shell variable must not.
    if subnet == "" or (ips and every) or not (ips or subnet or every):
        raise BadInput("name addresses, or a --subnet, or give --all")
    client, ips = connect(config), [canonical_ip(ip) for ip in ips or ()]
    subnet = subnet or (_only_subnet(client, ips) if ips else "")
    _decide(client, requests.Release(subnet=subnet, ips=ips), why, json)


@subnet.command()
def add(
    subnet: Annotated[str, typer.Argument(help="The new subnet's id.")],
    network: Annotated[str, typer.Option(help="Its network, new or existing.")],
    cidr: Annotated[str, typer.Option(help="Its range, IPv4 or IPv6.")],
    racks: Annotated[
        list[str] | None, typer.Option("--rack", metavar="RACK", help="A rack it reaches. Repeatable. Default: all.")
    ] = None,
    why: WhyOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Create a subnet, or add a range to a network. The store is its only allocator."""
    what = requests.AddSubnet(subnet=subnet, network=network, cidr=cidr, racks=racks or [])
    _decide(connect(config), what, why, json)


def _sign_epoch(client: "Client", why: str, json: bool, *, advance: bool) -> None:
    from rollcall.client.rebuild import new_generation, operator_key

    key, status = operator_key(client.config), client.status(allow_stale=False)
    if not status.generation:
        raise Refused("this store has no generation yet", code="no-generation", next_step="Run `rollcall rebuild`.")
    renewed = Generation(status.generation, status.store, time.time())
    _decide(
        client, requests.Epoch(generation=new_generation(status, key) if advance else sign(renewed, key)), why, json
    )


@epoch.command()
def advance(why: WhyOption = "", config: ConfigOption = None, json: JsonOption = False) -> None:
    """Move to a generation above all that are known. Every agent is fenced again, and seals lapse."""
    _sign_epoch(connect(config), why, json, advance=True)


@epoch.command()
def renew(why: WhyOption = "", config: ConfigOption = None, json: JsonOption = False) -> None:
    """Sign the current generation anew, so that agents with no memory obey it for another day."""
    _sign_epoch(connect(config), why, json, advance=False)


def _serial(text: str) -> str:
    try:
        return f"{int(text.replace(':', ''), 16):x}"
    except ValueError:
        raise BadInput(f"{text!r} is not a serial number in hexadecimal", next_step="For a file, use --cert.") from None


def revoke(
    serials: Annotated[list[str] | None, typer.Argument(metavar="[SERIAL]...", help="In hexadecimal.")] = None,
    certificates: Annotated[
        list[Path] | None, typer.Option("--cert", metavar="FILE", help="A cert.pem. Repeatable.")
    ] = None,
    why: WhyOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Refuse certificates from now on, on open connections too. It cannot be undone."""
    from rollcall.net import pki

    named = [
        *map(_serial, serials or ()),
        *(pki.identity(pki.load_certificate(path)).serial for path in certificates or ()),
    ]
    if not named:
        raise BadInput("name at least one serial or --cert")
    client = connect(config)
    if pki.identity(pki.load_certificate(client.config.credentials / "cert.pem")).serial in named:
        next_step = "Make another with `rollcall enroll client`, and revoke this one with that."
        raise Refused("that is this client's own certificate", code="own-certificate", next_step=next_step)
    _decide(client, requests.Revoke(serials=named), why, json)


def abandon(
    vm: Annotated[str, typer.Argument(help="The id of the VM, or of a port that has no VM.")],
    why: WhyOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Declare that a VM, or a port with no VM, which left its host by migration is not going to arrive."""
    _decide(connect(config), requests.Abandon(vm=vm), why, json)
