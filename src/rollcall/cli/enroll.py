"""Issuing credentials. All but `join` run beside the site's authority/ folder, and need no network."""

import math
import shlex
import socket
import time
from pathlib import Path
from typing import Annotated, Literal

import typer

from rollcall.cli.common import DEFAULT_SITE, JsonOption, SiteOption, print_json, print_table, say
from rollcall.common.display import clock
from rollcall.common.net import issued, pki, succession
from rollcall.model.errors import BadInput
from rollcall.replica.server.layout import Site, require_empty

app = typer.Typer(help="Give credentials to agents, clients, gateways and replacement replicas.")

Out = Annotated[Path, typer.Option("--out", metavar="DIR", help="The folder to write.")]
Hosts = Annotated[list[str] | None, typer.Option("--host", metavar="HOST", help="A host. Repeatable.")]
Roster = Annotated[Path | None, typer.Option(metavar="FILE", help="A hosts.csv: every host in it.")]
Hours = Annotated[float, typer.Option(min=0.01, max=24 * 30, help="How long it can enrol hosts.")]
Gateways = Annotated[
    list[str] | None,
    typer.Option("--gateway", metavar="HOST:PORT", help="Where agents connect. Repeatable. Default: the replicas."),
]
BindOption = Annotated[str, typer.Option(metavar="HOST", help="Listen here instead of on its own address.")]
GatewayCountOption = Annotated[int, typer.Option("--gateways", min=0, max=256, help="Gateway processes.")]


def _hosts(named: list[str] | None, roster: Path | None) -> list[str]:
    hosts = list(named or ())
    if roster:
        from rollcall.client.rebuild import read_roster

        hosts += [row["host"] for row in read_roster(roster, unchecked=True).hosts]  # It need not be whole.
    if not hosts:
        raise BadInput("name the hosts with --host or --roster")
    return list(dict.fromkeys(hosts))


def _token(site: Path, hosts: list[str], hours: float, gateways: list[str] | None) -> str:
    from rollcall.client.enrolment import Ticket, make_token

    cluster = Site.load(site)
    ticket = Ticket(
        root=cluster.authority.root.pem.decode(),
        operator=cluster.authority.operator_public,
        servers=[replica.enroll for replica in cluster.members.values() if replica.enroll],
        gateways=cluster.agent_gateways(gateways or ()),
        hosts=hosts,
        expires_at=time.time() + hours * 3600,
        made_at=time.time(),
        issuer=pki.issuer_id(cluster.authority.agents.certificate),
        revocations=cluster.revocations,
    )
    if not ticket.servers:
        raise BadInput("no replica of this site listens for enrolment", next_step="Use `rollcall enroll agents`.")
    return make_token(ticket, cluster.authority.operator_key)


def _describe(config: Path) -> dict[str, str]:
    who = pki.identity(pki.load_certificate(config.parent / "credentials" / "cert.pem"))
    return {**who._asdict(), "config": str(config)}


def _report(config: Path, json: bool) -> None:
    issued = _describe(config)
    if json:
        print_json(issued)
    else:
        say("Wrote {config} for {role} {name}. Its certificate's serial is {serial}.".format_map(issued))


@app.command()
def token(
    hosts: Hosts = None,
    roster: Roster = None,
    hours: Hours = 1,
    gateways: Gateways = None,
    site: SiteOption = DEFAULT_SITE,
) -> None:
    """Print a join token. Until it expires or is revoked, its holder can enrol as any of the hosts named here."""
    say(_token(site, _hosts(hosts, roster), hours, gateways))


@app.command()
def bundle(
    out: Annotated[Path, typer.Option("--out", metavar="FILE", help="The file to write.")],
    roster: Roster = None,
    add: Annotated[
        tuple[str, str, str] | None, typer.Option(metavar="HOST KIND RACK", help="A host that the roster lacks.")
    ] = None,
    template: Annotated[
        Path | None, typer.Option(metavar="FILE", help="The sources of each kind. Default: what each host finds.")
    ] = None,
    hours: Hours = 4,
    gateways: Gateways = None,
    site: SiteOption = DEFAULT_SITE,
) -> None:
    """Write one file that installs, enrols and starts the agent of any host in the roster. It holds a join token."""
    from rollcall.agent.bundle import build
    from rollcall.agent.bundle.manifest import Manifest, Template
    from rollcall.client.rebuild import read_roster

    rows = read_roster(roster, unchecked=True).hosts if roster else []
    hosts = {row["host"]: (row.get("kind", ""), row.get("rack", "")) for row in rows}
    if add:
        hosts[add[0]] = add[1:]
    if not hosts:
        raise BadInput("name the hosts with --roster or --add", next_step="A backup's hosts.csv is a roster.")
    options = [f"--gateway={address}" for address in gateways or ()]
    options += [f"--template={template}"] if template else []
    options += [f"--site={site}"] if site != DEFAULT_SITE else []
    sources = Template.load(template) if template else Template()
    if roster and (strangers := sources.hosts.keys() - hosts.keys()):
        raise BadInput(f"{template} has a table for {min(strangers)!r}, which is not in the roster")
    build.write(out, Manifest(_token(site, list(hosts), hours, gateways), hosts, sources, options))
    say(f"Wrote {out} ({out.stat().st_size / 1e6:.0f} MB) for {len(hosts):,} hosts.")
    say(f"Keep it secret: for {hours:g} hours it can enrol as any of them. On each host, as root:")
    say(f"  {shlex.join(['sh', out.name])}")


@app.command()
def join(
    token_file: Annotated[typer.FileBinaryRead, typer.Option(metavar="FILE", help="The join token; - for stdin.")],
    out: Out,
    host: Annotated[str, typer.Option(help="This host's name in the cloud's records. Default: its host name.")] = "",
    json: JsonOption = False,
) -> None:
    """On an agent's machine: make a key, and get a certificate for a join token. An existing agent.toml is kept."""
    from rollcall.client import enrolment
    from rollcall.common.config import AgentConfig, load

    config = out / "agent.toml"
    known = load(config, AgentConfig).host if config.exists() else ""
    if host and known and host != known:
        raise BadInput(f"{config} is for the host {known!r}, not {host!r}")
    text = token_file.read().decode("utf-8-sig", errors="replace")
    enrolment.join(text, host or known or socket.gethostname(), out)
    _report(config, json)


@app.command()
def agents(
    out: Out,
    hosts: Hosts = None,
    roster: Roster = None,
    gateways: Gateways = None,
    site: SiteOption = DEFAULT_SITE,
    json: JsonOption = False,
) -> None:
    """Write a folder for each of many agents, to hand out by other means."""
    from rollcall.client.enrolment import folder_name

    cluster, names = Site.load(site), _hosts(hosts, roster)
    folders = {host: out / folder_name(host) for host in names}
    for folder in folders.values():
        require_empty(folder)
    configs = [cluster.write_agent(folder, host, gateways or ()) for host, folder in folders.items()]
    if json:
        print_json([_describe(config) for config in configs])
    else:
        say(f"Wrote a folder in {out} for each of {len(configs):,} agents.")


@app.command()
def client(
    name: Annotated[str, typer.Argument(help="Who it is, as the audit log will show.")],
    role: Annotated[Literal["read", "provision", "operate"], typer.Option()],
    out: Out,
    signing_key: Annotated[
        bool, typer.Option("--signing-key", help="Add the operator's key, for every command that signs.")
    ] = False,
    days: Annotated[
        float, typer.Option(min=0.01, max=pki.CERTIFICATE_DAYS, help="How long its certificate lasts.")
    ] = pki.CERTIFICATE_DAYS,
    site: SiteOption = DEFAULT_SITE,
    json: JsonOption = False,
) -> None:
    """Write the folder of a person or program that uses the API."""
    if signing_key and role != "operate":
        raise BadInput("only the role operate may have the signing key")
    if math.isnan(days):
        raise BadInput("--days takes a number")
    require_empty(out)
    _report(Site.load(site).write_client(out, role, name, signs=signing_key, days=days), json)


@app.command()
def clients(site: SiteOption = DEFAULT_SITE, json: JsonOption = False) -> None:
    """List the certificates that this site has given to people and programs."""
    found = issued.Record(Site.load(site).directory / "authority").all()
    if json:
        return print_json(found)

    def state(each: issued.Issued) -> str:
        return "revoked" if each.revoked else "expired" if each.expires_at < time.time() else ""

    rows = ([each.name, each.role, clock(each.expires_at), each.serial, state(each)] for each in found)
    print_table(["name", "role", "until", "serial", "state"], rows)
    return say(issued.ONLY_NEWER, stderr=True)


@app.command()
def signing_key(site: SiteOption = DEFAULT_SITE) -> None:
    """Replace a signing key that has leaked. The old one counts on each machine until that has the new public half."""
    folder = Site.load(site).directory / "authority"
    succession.replace_operator_key(folder)
    say(f"Wrote a new signing key to {folder}. Now:")
    say(f"1. Copy {folder / 'operator.pub'} into the credentials of every replica, gateway and client. Restart them.")
    say("2. Make a client with `rollcall enroll client --signing-key`. With it, run `rollcall epoch renew`.")
    say("Each agent then takes the new key when it next connects. One from before 0.6.0 needs a new bundle.")


@app.command()
def agents_key(site: SiteOption = DEFAULT_SITE) -> None:
    """Replace the key that enrols agents, which a stolen replica has. Every agent must then enrol again."""
    folder = Site.load(site).directory / "authority"
    pki.replace_agents_key(folder)
    say(f"Wrote a new key for enrolling agents to {folder}. Now:")
    say("1. Copy ca.pem from there into the credentials of every replica and gateway.")
    say("2. Copy agents.pem and agents.key to each replica that has them. Restart the replicas and gateways.")
    say("3. Run a new bundle on every host. Each is silent until then.")


@app.command()
def gateway(
    name: str,
    listen: Annotated[str, typer.Option(metavar="HOST:PORT", help="Where it takes agents' connections.")],
    out: Out,
    processes: Annotated[int, typer.Option(min=1, max=256)] = 2,
    site: SiteOption = DEFAULT_SITE,
    json: JsonOption = False,
) -> None:
    """Write the folder of a gateway that has its own machine."""
    require_empty(out)
    _report(Site.load(site).write_gateway(out, name, listen, processes=processes), json)


@app.command()
def replica(
    number: Annotated[int, typer.Argument(min=0, help="The replica's number.")],
    out: Out,
    bind: BindOption = "",
    gateways: GatewayCountOption = 2,
    site: SiteOption = DEFAULT_SITE,
    json: JsonOption = False,
) -> None:
    """Write the folder of a machine that replaces a lost replica, at the same address. The others fill its log."""
    cluster = Site.load(site)
    if number not in cluster.members:
        numbers, next_step = ", ".join(map(str, cluster.members)), "For a new one, use `rollcall replicas add`."
        raise BadInput(f"this cluster's replicas are {numbers}", next_step=next_step)
    require_empty(out)
    _report(cluster.write_replica(out, number, gateways, bind), json)
