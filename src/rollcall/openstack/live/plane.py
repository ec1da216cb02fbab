"""OpenStack as a hand-back's control plane."""

from collections.abc import Collection, Iterator
from typing import Literal

from rollcall.backup.openstack.schema import OF_AN_UNSEEN_PORT, Admission, HeldService
from rollcall.backup.verdict import Firewalls
from rollcall.client import Client
from rollcall.client.control_plane import Forecast, Hosts
from rollcall.database.mysql import sql
from rollcall.database.mysql.client import Server as DatabaseServer
from rollcall.model.errors import Refused
from rollcall.model.handback import Attempt, Duties, Proposal, Question
from rollcall.model.machine import ORDERLY, STOPPED_BY
from rollcall.model.tables import first_part
from rollcall.openstack.live import deletions, requests, scheduling, threats
from rollcall.openstack.live.databases import COMPUTE, LiveDatabases, among
from rollcall.openstack.live.edits import Edits, Family
from rollcall.openstack.live.first_rounds import FirstRounds
from rollcall.openstack.live.heartbeats import Heartbeats
from rollcall.openstack.live.parking import Parking

_STATES = {"running": "active", "stopped": "stopped", "paused": "paused"}
_OF_RULES = {"firewall", "security_groups"}
_OF_NETWORKS = {"qos"}  # A port has its network's policy, unless it has its own.
_Record = tuple[Family | Literal["vacant"], tuple[str, str]]


class OpenStack:
    kind: Literal["openstack", "script"] = "openstack"

    def __init__(self, server: DatabaseServer, neutron: str = "", firewalls: Firewalls | None = None) -> None:
        """`firewalls` is what `verify` has found, if the databases are a verified repair's."""
        self._firewalls = firewalls
        self._databases = LiveDatabases(server)
        self._heartbeats = Heartbeats(self._databases, neutron)
        self._first_rounds = FirstRounds(self._databases)
        self.parking = Parking(self._databases, lambda: not self._heartbeats.without_neutron())
        self._ended: set[str] = set()  # VMs whose guests shut down while nova had asked for nothing.
        if not self._databases.of("nova"):
            next_step = "--defaults-file says how to reach the server that OpenStack uses."
            raise Refused("the database server has no database of nova's", code="database-differs", next_step=next_step)

    def begin(self) -> None:
        self._heartbeats.note_conductors()
        self._edits = Edits(self._databases)
        self.parking.invite()

    def close(self, hosts: Hosts) -> None:
        scheduling.disable(self._databases, _names(hosts))
        deletions.guard(self._databases, _names(hosts))
        deletions.vouch(self._databases)

    def keep_closed(self) -> None:
        deletions.vouch(self._databases)

    def open(self, hosts: Hosts) -> None:
        deletions.release(self._databases, _names(hosts))
        self._forget_revocations(_names(hosts))
        scheduling.enable(self._databases, _names(hosts))

    def open_all(self, hosts: Collection[str]) -> None:
        self.parking.clear()
        deletions.cancel(self._databases)
        scheduling.enable(self._databases, None)

    def _forget_revocations(self, hosts: Collection[str]) -> None:
        """Removes what a repair has noted of these hosts' old flows, and all its notes once no host can lag."""
        server, table = self._databases.server, Admission.table
        for name in self._databases.having("table", table):
            where, has_unseen = f"{sql.name(name)}.{table}", f"kind = {sql.literal(OF_AN_UNSEEN_PORT)} LIMIT 1"
            is_needed = self._databases.having("table", HeldService.table) or server.select(
                ["kind"], f"{where} WHERE {has_unseen}"
            )
            change = f"DELETE FROM {where} WHERE {among('host', hosts)};" if is_needed else f"DROP TABLE {where};"
            server.execute([*sql.SESSION, change], "removing the repair's notes on hosts that have passed")

    def unstarted(self) -> list[str]:
        """Returns why neutron is not up. An agent's first call would be lost, and it would wait out its watch."""
        return self._heartbeats.without_neutron()

    def unready(self) -> list[str]:
        return self.parking.why()

    def foresee(self, duties: Duties, batch: Proposal, store: Client) -> Forecast:
        harms, occupied = threats.find(self._databases, duties, batch, store)
        is_known = self._first_rounds.knows(duties, batch)
        has_agents = any(name.startswith("neutron") for names in batch.daemons.values() for name in names)
        needs_start = not batch.has_server and (has_agents or not is_known)
        has_compute = any(COMPUTE in names for names in batch.daemons.values())
        waits = self._heartbeats.without_nova() if has_compute else []
        return Forecast(harms, sorted(occupied if is_known else batch.daemons), needs_start, waits)

    def idle(self, duties: Duties, attempt: Attempt) -> list[str]:
        """Returns why not. nova-compute needs neutron only for tasks that `foresee` shows to have nothing to do."""
        has_compute = any(COMPUTE in names for names in attempt.daemons.values())
        is_foreseen = duties.by_evidence and (not has_compute or self._first_rounds.knows(duties, attempt))
        needs_neutron = attempt.has_server or (has_compute and not is_foreseen)
        return (self._heartbeats.without_neutron() if needs_neutron else []) + self._heartbeats.idle(duties, attempt)

    def has_done_first_round(self, duties: Duties, attempt: Attempt) -> bool:
        return self._first_rounds.are_done(duties, attempt)

    def asked_for(self, duties: Duties) -> set[str]:
        vms = {vm for question in duties.questions for vm in question.vms}
        servers = requests.read_servers(self._databases, vms, duties.changes_age_s, duties.oldest_request_s)
        self._ended -= {vm for vm in vms if servers[vm].requests}
        found = {each.id for each in duties.questions if self._is_novas_answer(each, servers, duties)}
        rest = [each for each in duties.questions if each.id not in found]
        needs = {each.id: list(_needs(each)) for each in rest}
        records = {record for wanted in needs.values() for choice in wanted for record in choice}
        edited: set[_Record] = {
            (family, name)
            for family in {family for family, _ in records if family != "vacant"}
            for name in self._edits.among(family, [name for own, name in records if own == family])
        }
        edited |= self._vacant(rest) | {("rules", ("", port)) for port in (self._firewalls or Firewalls()).lagging}
        return found | {id for id, wanted in needs.items() if wanted and all(map(edited.intersection, wanted))}

    def _vacant(self, questions: list[Question]) -> set[_Record]:
        """Returns a record for each member that no guest has, unless a port has it, or had it for `verify`."""
        unheld = {(each.row.get("network", ""), address) for each in questions for address in each.unheld}
        if self._firewalls:
            unheld = {each for each in unheld if each[1] not in self._firewalls.members}
        elif unheld:
            source = f"ipallocations WHERE {among('ip_address', {address for _, address in unheld})}"
            unheld.difference_update(self._databases.select("neutron", ["network_id", "ip_address"], source))
        return {("vacant", each) for each in unheld}

    def _is_novas_answer(self, question: Question, servers: dict[str, requests.Server], duties: Duties) -> bool:
        """Returns whether nova was asked for it, had no part in it, or will find the held VM as it has it."""
        if question.table == "vms" and question.change == "changed" and requests.columns_changed(question) == {"power"}:
            server = servers[vm := question.row["vm"]]
            if not duties.is_released and server.state == _STATES.get(question.row["power"]):
                return True
            if question.row.get(STOPPED_BY) == ORDERLY and server.state == "active" and server.is_untouched:
                self._ended.add(vm)
                return True
        window = duties.within_s(question), duties.oldest_request_s
        actions = [action for vm in question.vms for action in servers[vm].asked_within(*window)]
        if question.lasts:
            return requests.are_meant_for(actions, question)
        ended = ["stop"] * (not self._ended.isdisjoint(question.vms) and "power" not in question.fields)
        return any(requests.explains(action, question) for action in ended + actions)


def _names(hosts: Hosts) -> set[str]:
    return set(hosts).union(*hosts.values())


def _needs(question: Question) -> Iterator[list[_Record]]:
    """Yields lists of records. A customer has asked for the change if one of each list has been edited."""
    row, fields = question.row, set(question.fields)
    network = row.get("network") or row.get("subnet", "").rpartition("-")[0]
    own: list[_Record] = [("port", ("", row["port"]))] if "port" in row else []
    # OVN knows a subnet with no DHCP, and its gateway, only by a router's port.
    routers: list[_Record] = [("routers", ("", network))]
    # It knows the gateway and options of any other only while a customer's port is on it.
    whole: list[_Record] = [("network", ("", network)), ("use", ("", network))]
    if question.lasts and "model" in fields:  # Only nova's record has that.
        yield []
    elif question.table == "ports":
        if question.change != "changed" or fields - _OF_RULES:
            yield own + [("network", ("", network))] * ("vm" not in row or fields - _OF_RULES == _OF_NETWORKS)
        if fields & _OF_RULES:
            yield [("rules", ("", row["port"]))]
        for address in question.members:
            vacant: list[_Record] = [("vacant", (network, address))] if address in question.unheld else []
            yield [("rules", ("", row["port"])), ("member", ("", address)), *vacant]
    elif question.table == "ips":
        yield [*own, ("address", (network, row["ip"])), *(whole[:1] if "port" in row else whole + routers)]
    elif question.table == "subnets":
        mentions: list[_Record] = [("mentions", ("", network))]
        is_only_kept = question.change == "changed" and all(first_part(name) == "kept_back" for name in fields)
        yield [*whole, *mentions * is_only_kept, *routers * (is_only_kept or not fields)]
    elif question.table in ("volumes", "exports"):
        yield [("volume", ("", row["volume"]))]
