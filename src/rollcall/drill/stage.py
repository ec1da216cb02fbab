"""Sets a site up on disk: each machine's own rows, and each agent's key and memory of the old controller."""

import time
from collections.abc import Mapping

import msgspec

from rollcall.agent.memory import write_memory
from rollcall.common.net.pki import Authority
from rollcall.drill import sizing
from rollcall.drill.board import Board
from rollcall.drill.estate import HOSTED, Estate, LiveTable
from rollcall.drill.events import HostChange
from rollcall.drill.files import Layout, OldController, Plan, SiteFiles
from rollcall.drill.progress import Progress
from rollcall.drill.workers import in_batches
from rollcall.drill.zombie import OLD_STORE, old_memory
from rollcall.model.signed import Generation, sign
from rollcall.replica.server.layout import Site

_DAY_S = 86_400
_TARGETS = 8  # Per table and host. The zombie takes them in turn.


def old_controller(estate: Estate, authority: Authority) -> OldController:
    """Its generation is newer than the backup's, and the operator signed it days ago."""
    now = time.time()
    number = max(estate.backup_epoch() + 2, int(now) - 30 * _DAY_S)
    return OldController(number, sign(Generation(number, OLD_STORE, now - 5 * _DAY_S), authority.operator_key))


def write_machines(estate: Estate, files: SiteFiles, tables: Mapping[str, LiveTable]) -> Layout:
    """A host that has rows or changes but no agent still gets a machine: nobody sees it, but it is there."""
    changed = [event.host for event in estate.script.on_hosts if isinstance(event, HostChange)]
    machines = list(dict.fromkeys([*(host for table in tables.values() for host in table.hosts()), *changed]))
    for table in tables.values():
        table.group(machines)

    def write(batch: range) -> None:
        rows = {name: table.rows_of(batch) for name, table in tables.items()}
        for place, number in enumerate(batch):
            files.machine(number).create({name: by_host[place] for name, by_host in rows.items()})

    files.machines.mkdir(parents=True)
    list(in_batches(write, len(machines)))
    subnets = estate.live("subnets")
    attributes = {name: table.attributes for name, table in {**tables, "subnets": subnets}.items()}
    return Layout(machines, subnets.rows(), attributes, estate.gaps_s)


def write_site(estate: Estate, files: SiteFiles, cluster: Site, old: OldController, per_process: int) -> Plan:
    layout = write_machines(estate, files, {table: estate.live(table) for table in HOSTED})
    hosts = [row[0] for row in estate.hosts]
    faults = estate.script.agent_faults
    haunted = any(fault.fault == "zombie" for fault in faults)
    believed = estate.believed(["vms", "attachments"]) if haunted else {}

    def write(batch: range) -> None:
        for number in batch:
            agent = files.agent(number)
            agent.state.mkdir(parents=True)
            cluster.authority.issue(agent.credentials, "agent", hosts[number])
            write_memory(agent.state, old_memory(old), sync=False)
            if targets := believed.get(hosts[number]):
                agent.haunting.write_bytes(msgspec.msgpack.encode({t: rows[:_TARGETS] for t, rows in targets.items()}))

    list(in_batches(write, len(hosts)))
    cluster.authority.issue(files.zombie, "gateway", OLD_STORE)
    Board.create(files.board, len(hosts))
    place = {host: number for number, host in enumerate(layout.machines)}
    processes = sizing.share_processes(hosts, faults, per_process)
    agents, niceness = [place[host] for host in hosts], sizing.niceness(len(processes))
    gateways = [replica.agents for replica in cluster.replicas]
    plan = Plan(
        layout, agents, processes, estate.script.on_hosts, gateways, old, niceness, sizing.parents(len(processes))
    )
    files.write_plan(plan)
    Progress.create(files.progress, plan.parents)
    return plan
