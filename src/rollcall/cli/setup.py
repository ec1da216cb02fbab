"""Creating a cluster, and running its processes."""

import shlex
from pathlib import Path
from typing import Annotated

import typer

from rollcall.cli.common import DEFAULT_SITE, JsonOption, print_json, say
from rollcall.common.config import AgentConfig, GatewayConfig, ServerConfig, load
from rollcall.model.errors import BadInput, Refused

OwnConfig = Annotated[Path, typer.Option("--config", "-c", metavar="FILE", help="Its config file.")]


def init(
    directory: Annotated[Path, typer.Argument(help="A new or empty folder.")] = DEFAULT_SITE,
    hosts: Annotated[
        list[str] | None,
        typer.Option("--host", metavar="HOST", help="A replica's name or address; give 3 or 5. Default: loopback."),
    ] = None,
    replicas: Annotated[int | None, typer.Option(help="How many replicas on loopback: 3 (the default) or 5.")] = None,
    port: Annotated[int, typer.Option(min=1, max=65_400, help="The first of each replica's six ports.")] = 7400,
    bind: Annotated[str, typer.Option(metavar="HOST", help="Listen here instead of on each replica's --host.")] = "",
    gateways: Annotated[int, typer.Option(min=0, max=256, help="Gateway processes for each replica.")] = 2,
    dns_name: Annotated[
        str, typer.Option(metavar="NAME", help="A name that you keep pointing at the replicas. Every config gets it.")
    ] = "",
    json: JsonOption = False,
) -> None:
    """Create a cluster: its CA, the operator's key, and a folder for each replica and each role of client."""
    from rollcall.replica.server import layout

    hosts = hosts or [layout.LOOPBACK] * (3 if replicas is None else replicas)
    if len(hosts) not in (3, 5) or replicas not in (None, len(hosts)):
        raise BadInput("a cluster has 3 or 5 replicas: give that many --host, or --replicas for loopback")
    site = layout.init(directory, layout.place(hosts, port), gateways=gateways, bind=bind, dns_name=dns_name)
    servers = [site.server_config(number) for number in range(len(hosts))]
    if json:
        clients = {role: site.client_config(role) for role in layout.CLIENT_ROLES}
        return print_json({"cluster": site.cluster, "servers": servers, "clients": clients})
    say(f"Created a cluster of {len(hosts)} replicas in {directory}.")
    say(f"Keep {directory / 'authority'} and {site.client_config().parent} off the replicas, and back them up.")
    say("Move (never copy) each replica's folder to its machine, and start it there:")
    for host, path in zip(hosts, servers, strict=True):
        say(f"  {shlex.join(['rollcall', 'server', '--config', str(path)])}    # on {host}")
    say(f"Then: export ROLLCALL_CONFIG={shlex.quote(str(site.client_config().absolute()))}; rollcall doctor")


def server(config: OwnConfig) -> None:
    """Run one replica: its log, its store and its gateways."""
    from rollcall.replica.server.run import run_server

    run_server(load(config, ServerConfig))


def gateway(config: OwnConfig) -> None:
    """Run gateways on a machine of their own."""
    from rollcall.replica.server.run import run_gateway

    run_gateway(load(config, GatewayConfig))


def agent(config: OwnConfig) -> None:
    """Run the agent that reports and guards this machine."""
    from rollcall.agent.process import run
    from rollcall.common import logs

    logs.setup("agent")
    run(load(config, AgentConfig))


def override(
    config: OwnConfig,
    accept_data_loss: Annotated[bool, typer.Option("--accept-data-loss", help="Required.")] = False,
    keep_this_history: Annotated[
        bool, typer.Option("--keep-this-history", help="Of rival histories, keep this replica's.")
    ] = False,
) -> None:
    """Let this replica vouch for its own disk when too few replicas are left for a cold start.

    Records that only the missing replicas saved are lost.
    """
    from rollcall.replica.log import admin

    data = load(config, ServerConfig).data
    if not accept_data_loss:
        raise Refused(
            "an override can lose records that were acknowledged. Nothing was changed.",
            code="needs-consent",
            next_step="Bring the missing replicas back if you can. If you cannot, add --accept-data-loss.",
        )
    say(admin.override(data, keep_this_history))
    say("If the rebuild has begun, now run `rollcall epoch advance`, which fences off the replicas that were left out.")
