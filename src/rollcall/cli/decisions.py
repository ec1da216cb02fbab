"""The operator's decisions. None touches anything live, and only `retire` and `revoke` prompt."""

import sys
import textwrap
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import msgspec
import typer

from rollcall.cli.common import (
    DEFAULT_SITE,
    ConfigOption,
    ExactIdsOption,
    Exit,
    JsonOption,
    SiteOption,
    UncheckedOption,
    WhyOption,
    connect,
    in_turn,
    print_json,
    say,
)
from rollcall.model import requests
from rollcall.model.addresses import canonical_ip
from rollcall.model.errors import BadInput, Refused, Unavailable
from rollcall.model.signed import (
    MOST_UNTRACED,
    Generation,
    Revocation,
    canonical_serial,
    family_of_token,
    sign,
    untraced,
)
from rollcall.model.views import MAX_FOUND, Losses

if TYPE_CHECKING:
    from rollcall.client import Client
    from rollcall.client.enrolment import Ticket

SHOWN = 10  # Of the hosts and VMs that `retire` writes off.
SUMMARY_CHARACTERS = 200  # The audit log and --json have the whole.

_UNSIGNED = (
    "This client has no signing key, so only the replicas will refuse these. If one is a replica's or a gateway's, "
    "revoke it again from a client that has the key."
)

OnHosts = TypeVar("OnHosts", bound=requests.OnHosts)
Racks = Annotated[list[str] | None, typer.Option("--rack", metavar="RACK", help="A rack. Repeatable.")]
Hosts = Annotated[list[str] | None, typer.Option("--host", metavar="HOST", help="A host. Repeatable.")]
Site = Annotated[str, typer.Option("--item", metavar="ITEM", help="All racks of this item, as the queue names it.")]
YesOption = Annotated[bool, typer.Option("--yes", "-y", help="Do not ask, even at a terminal.")]

roster = typer.Typer(help="Say which hosts exist.")
subnet = typer.Typer(help="Add address space, so that provisioning goes on while old ranges are blocked.")
epoch = typer.Typer(help="Sign a generation with the operator's key.")


def _decide(client: "Client", what: requests.Act, why: str, json: bool) -> int:
    """Prints the answer, and returns how many things the decision covered."""
    decided = client.decide(what, why)
    if json:
        print_json(decided)
    else:
        say(textwrap.shorten(decided.summary, SUMMARY_CHARACTERS, placeholder=f" ... ({decided.count:,} in all)"))
    if isinstance(what, requests.Attest | requests.Retire) and not json:
        with suppress(Unavailable):
            for wait in client.status().waits:
                say(wait)
    return decided.count


def _racks_of(client: "Client", site: str) -> list[str]:
    from rollcall.client.calls import SURVEY_S

    key, _, version = site.partition("-")
    client.status(allow_stale=False)
    client.timeout_s = SURVEY_S
    for item in client.queue_page(requests.QueueQuery(item=key)).items:
        if item.racks and (item.key, item.version) == (key, version):
            return item.racks
    message = "The queue has no such site now, or its racks have changed. Nothing was decided."
    raise Refused(message, code="stale-item", next_step="See `rollcall queue`.")


def _named(act: type[OnHosts], racks: Racks, hosts: Hosts, site: str, config: Path | None) -> OnHosts:
    if site:
        racks = [*(racks or ()), *_racks_of(connect(config), site)]
    if not (racks or hosts):
        raise BadInput("name at least one --rack or --host")
    return act(hosts=hosts or [], racks=racks or [])


def _on_hosts(act: type[requests.OnHosts]) -> Callable[..., None]:
    def command(
        racks: Racks = None,
        hosts: Hosts = None,
        site: Site = "",
        why: WhyOption = "",
        config: ConfigOption = None,
        json: JsonOption = False,
    ) -> None:
        what = _named(act, racks, hosts, site, config)
        _decide(connect(config), what, why, json)

    return command


attest = _on_hosts(requests.Attest)
attest.__doc__ = "Vouch that the silent hosts among these are off, and stay isolated until you readmit them."
readmit = _on_hosts(requests.Readmit)
readmit.__doc__ = "Withdraw an attestation, so that these hosts count again."


def _show_losses(losses: Losses) -> None:
    more = f" and {len(losses.hosts) - SHOWN:,} more" if len(losses.hosts) > SHOWN else ""
    lines = [f"Hosts to retire: {', '.join(losses.hosts[:SHOWN]) or 'none'}{more}."]
    counts = ", ".join(f"{kind}s {count:,}" for kind, count in losses.counts.items() if count)
    lines.append(f"Written off with them: {counts or 'nothing on record'}.")
    lines += [f"  {vm['vm']}  {vm['name']}  project {vm['project']}  on {vm['host']}" for vm in losses.vms[:SHOWN]]
    if (rest := losses.counts.get("vm", 0) - SHOWN) > 0:
        lines.append(f"  and {rest:,} more VMs: `rollcall list vm --host HOST` shows a host's.")
    if losses.unheard:
        lines.append(
            f"Hosts that never reported: {losses.unheard:,}. What they gained since the backup goes too, unlisted."
        )
    lines.append("It will all read absent, and its addresses and volumes can then be freed for other VMs.")
    for line in lines:
        say(line, stderr=True)


def retire(
    racks: Racks = None,
    hosts: Hosts = None,
    site: Site = "",
    yes: YesOption = False,
    why: WhyOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Declare the silent hosts among these gone for good, with all that they held. At a terminal it asks first."""
    what = _named(requests.Retire, racks, hosts, site, config)
    client = connect(config)
    if yes or not (sys.stdin.isatty() and sys.stderr.isatty()):
        with suppress(Unavailable):  # A busy store may shed the survey, and still take the decision.
            _show_losses(client.write_off(what))
    else:
        _show_losses(losses := client.write_off(what))
        if not typer.confirm("Retire them?", err=True):
            raise Refused("Nothing was retired.", code="not-confirmed")
        what = requests.Retire(hosts=losses.hosts, racks=losses.racks)  # Not those that have fallen silent meanwhile.
    _decide(client, what, why, json)


@roster.command()
def confirm(
    file: Annotated[Path | None, typer.Argument(help="A hosts.csv with further hosts.")] = None,
    unchecked: UncheckedOption = False,
    exact_ids: ExactIdsOption = False,
    why: WhyOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Confirm that the list of hosts is whole: those that `rollcall hosts` shows, and those in FILE."""
    from rollcall.client.rebuild import read_roster

    client = connect(config)
    _decide(
        client, read_roster(file, unchecked=unchecked, exact_ids=exact_ids) if file else requests.Roster(), why, json
    )


def seal(
    subnets: Annotated[list[str] | None, typer.Argument(metavar="[SUBNET]...")] = None,
    every: Annotated[bool, typer.Option("--all", help="Every subnet that qualifies. Exits 1 if none does.")] = False,
    why: WhyOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Declare the store a subnet's only allocator, so that a silent host no longer blocks it."""
    if bool(subnets) == every:
        raise BadInput("name the subnets, or give --all")
    if not _decide(connect(config), requests.Seal(subnets=subnets or []), why, json):
        raise typer.Exit(Exit.FAILED)


def _only_subnet(client: "Client", ips: list[str]) -> str:
    """One address can be in many subnets, and releasing it in one must leave the others alone."""
    matches = [client.search(ip) for ip in ips]
    if any(len(readings) >= MAX_FOUND for readings in matches):
        raise BadInput(
            "too many subnets have these addresses. Nothing was changed.", next_step="Name one with --subnet."
        )
    found = {each.within for readings in matches for each in readings if each.kind == "ip" and each.state == "reserved"}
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
    gateways: Annotated[
        list[str] | None, typer.Option("--gateway", metavar="IP", help="A gateway, never given out. Repeatable.")
    ] = None,
    pools: Annotated[
        list[str] | None, typer.Option("--pool", metavar="FIRST-LAST", help="Give out only these. Repeatable.")
    ] = None,
    why: WhyOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Create a subnet, or add a range to a network. The store is its only allocator."""
    what = requests.AddSubnet(
        subnet=subnet, network=network, cidr=cidr, racks=racks or [], gateways=gateways or [], pools=pools or []
    )
    _decide(connect(config), what, why, json)


def _sign_epoch(client: "Client", why: str, json: bool, *, advance: bool) -> None:
    from rollcall.client.rebuild import new_generation, operator_key
    from rollcall.client.signing_anew import signed_anew

    key, status = operator_key(client.config), client.status(allow_stale=False)
    anew = signed_anew(client, key, client.revocations.documents)
    what = requests.Revoke(serials=[], signed=sign(Revocation([]), key), anew=anew)
    if not (status.generation or advance):
        _decide(client, what, why, json)
        return
    if what.anew:
        client.decide(what, why)
    if not status.generation:
        next_step = "A standby needs none. If the database is lost, run `rollcall rebuild`."
        raise Refused("this store has no generation yet", code="no-generation", next_step=next_step)
    renewed = Generation(status.generation, status.store, time.time())
    generation = new_generation(status, key) if advance else sign(renewed, key)
    _decide(client, requests.Epoch(generation=generation), why, json)


@epoch.command()
def advance(why: WhyOption = "", config: ConfigOption = None, json: JsonOption = False) -> None:
    """Move to a generation above all that are known. Every agent is fenced again, and seals lapse."""
    _sign_epoch(connect(config), why, json, advance=True)


@epoch.command()
def renew(why: WhyOption = "", config: ConfigOption = None, json: JsonOption = False) -> None:
    """Sign the current generation anew, so that new and rebooted hosts obey it."""
    _sign_epoch(connect(config), why, json, advance=False)


def _ticket(path: Path) -> "Ticket":
    import zipfile

    from rollcall.agent.bundle.manifest import Manifest
    from rollcall.client.enrolment import read_token

    try:
        if zipfile.is_zipfile(path):
            with zipfile.ZipFile(path) as bundle:
                token = msgspec.json.decode(bundle.read("manifest.json"), type=Manifest).token
        else:
            token = path.read_text("utf-8-sig", errors="replace")
    except (OSError, KeyError, zipfile.BadZipFile, msgspec.DecodeError) as error:
        raise BadInput(f"cannot read a join token from {path}: {error}") from error
    return read_token(token, None)


def _confirm_untraced(hosts: list[str], yes: bool) -> None:
    """Names the hosts that an old token may have enrolled, and at a terminal asks whether to go on."""
    whose = f"every host, as it names {len(hosts):,}" if len(hosts) > MOST_UNTRACED else ", ".join(hosts)
    say("A token from before 0.6.0 marked no certificate, so this ends all that it may have enrolled.", stderr=True)
    say(f"Those are the certificates from 0.6.0 and earlier of {whose}.", stderr=True)
    if not yes and sys.stdin.isatty() and sys.stderr.isatty() and not typer.confirm("Revoke them?", err=True):
        raise Refused("Nothing was revoked.", code="not-confirmed")


def revoke(
    serials: Annotated[list[str] | None, typer.Argument(metavar="[SERIAL]...", help="In hexadecimal.")] = None,
    certificates: Annotated[
        list[Path] | None, typer.Option("--cert", metavar="FILE", help="A cert.pem. Repeatable.")
    ] = None,
    tokens: Annotated[
        list[Path] | None, typer.Option("--token", metavar="FILE", help="A join token or a bundle. Repeatable.")
    ] = None,
    names: Annotated[
        list[str] | None, typer.Option("--name", help="Every certificate of this client's, by the site's record.")
    ] = None,
    site: SiteOption = DEFAULT_SITE,
    keep_agents: Annotated[
        bool, typer.Option("--keep-agents", help="Spare the certificates that these tokens have enrolled.")
    ] = False,
    yes: YesOption = False,
    why: WhyOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Refuse certificates, or join tokens and all that they enrolled, on open connections too. It cannot be undone."""
    from rollcall.client.rebuild import operator_key
    from rollcall.common.net import issued, pki

    record = issued.Record(site / "authority")
    of_names = [each for each in record.all() if each.name in names] if names else []
    if unknown := sorted(set(names or ()) - {each.name for each in of_names}):
        message = f"{site} has no record of a client named {unknown[0]!r}. Nothing was revoked."
        raise BadInput(message, evidence=[issued.ONLY_NEWER], next_step="See `rollcall enroll clients`.")
    bare = [*map(canonical_serial, serials or ())]  # Any of these may be a server's.
    holders = [pki.identity(pki.load_certificate(path)) for path in certificates or ()]
    tickets = [*map(_ticket, tokens or ())]
    of_tokens = [ticket.serial for ticket in tickets]
    suspects = sorted({host for ticket in tickets if not (keep_agents or ticket.is_traced) for host in ticket.hosts})
    families = [] if keep_agents else [*map(family_of_token, of_tokens), *untraced(suspects)]
    named = bare + [holder.serial for holder in holders] + [each.serial for each in of_names] + of_tokens + families
    servers = bare + [holder.serial for holder in holders if holder.role in ("replica", "gateway")]
    if not named:
        raise BadInput("name at least one serial, --name, --cert or --token")
    client = connect(config)
    if pki.identity(pki.load_certificate(client.config.credentials / "cert.pem")).serial in named:
        next_step = "Make another with `rollcall enroll client`, and revoke this one with that."
        raise Refused("that is this client's own certificate", code="own-certificate", next_step=next_step)
    if suspects:
        _confirm_untraced(suspects, yes)
    signed = None
    if (servers or families) and client.config.operator_key:  # By it, a new bundle knows whom to enrol again.
        signed = sign(Revocation(sorted({*servers, *families})), operator_key(client.config))
    _decide(client, requests.Revoke(serials=named, signed=signed), why, json)
    with suppress(OSError):  # The site's folder may be elsewhere, or another's.
        record.note_revoked(named)
    if names:
        typer.echo(issued.ONLY_NEWER, err=True)
    if signed:
        client.revocations.learn([signed])
    elif servers:
        typer.echo(_UNSIGNED, err=True)
    if families:
        again = "runs a new bundle" if signed else "has lost its credentials folder and run a new bundle"
        typer.echo(f"Each host that was enrolled that way is silent until it {again}.", err=True)


def match(
    reported: Annotated[str, typer.Argument(metavar="[ID]", help="The made-up id of a VM or a port.")] = "",
    listed: Annotated[str, typer.Argument(metavar="[BACKUP_ID]", help="The backup's id for it.")] = "",
    every: Annotated[bool, typer.Option("--all", help="Every pair in the queue that is surely one.")] = False,
    new: Annotated[bool, typer.Option("--new", help="It is not in the backup; with --all, none is.")] = False,
    never_reused: Annotated[
        bool, typer.Option("--never-reused", help="With --all: no VM gets a deleted one's MAC or domain name.")
    ] = False,
    why: WhyOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Say which of the backup's VMs or ports is one that its machine knows only by a made-up id."""
    if bool(reported) == every or (listed and (new or every)) or (reported and not (listed or new)):
        raise BadInput("give an id with the backup's id or with --new, or give --all")
    if never_reused and (new or not every):
        raise BadInput("--never-reused goes with --all, and not with --new")
    what = requests.Match(reported=reported, listed=listed, new=new, never_reused=never_reused)
    _decide(connect(config), what, why, json)


def abandon(
    ids: Annotated[
        list[str],
        typer.Argument(help="VMs, ports with no VM, hosts that came back without some, addresses or volumes."),
    ],
    why: WhyOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Declare that a VM, or a port with no VM, which left its host and was not seen deleted is gone.

    So is a VM that the backup has as stopped, and that no host has.
    For an address or a volume: its uncertain binding or export will stay as it is.
    """
    client = connect(config)
    in_turn(lambda id: _decide(client, requests.Abandon(vm=id), why, json), ids)
