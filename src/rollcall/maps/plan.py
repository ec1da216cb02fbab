"""Decides what must change in a dump, so that it says what runs and its application leaves alone what is in doubt."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from rollcall.maps import ranges
from rollcall.maps.cloud import NAMED, Evidence, Holder, Pair, Reading, Row, grouped
from rollcall.maps.identity import path_of, uuid_of
from rollcall.model.commands import command
from rollcall.model.made_up import digits

# The columns in which a machine's word outranks the dump's.
COMPARED = {
    "vms": ("host", "name", "project", "vcpus", "ram_mb", "power"),
    "ports": ("vm", "network", "mac"),
    "volumes": ("host", "size_gb", "project"),
}
OFF = ("stopped", "paused")  # Many applications keep no domain for a VM with one of these powers.
_NONE = Row()
_UNKNOWN = {
    "conflict": "several hosts claim it",
    "moving": "it is between two hosts",
    "unreachable": "its host is silent",
    "unconfirmed": "no machine has shown it, and one that could have it has not answered",
}


@dataclass(slots=True)
class Plan:
    """Rows that each have an `action`. They have the dump's ids, and what is new has the machines'."""

    rows: dict[str, dict[str, Row]] = field(default_factory=lambda: {table: {} for table in NAMED})
    ips: list[Row] = field(default_factory=list)
    attachments: dict[Pair, Row] = field(default_factory=dict)
    withheld: dict[str, list[ranges.Span]] = field(default_factory=dict)  # What the repair must close, by subnet.
    not_free: dict[str, list[ranges.Span]] = field(default_factory=dict)  # That, and what is closed already.
    locks: dict[str, dict[str, str]] = field(default_factory=lambda: {"vms": {}, "volumes": {}})  # With the reasons.
    released: dict[str, list[ranges.Span]] = field(default_factory=dict)  # What an earlier repair withheld.
    deleted: list[Row] = field(default_factory=list)  # VMs. All else is planned as if they were gone already.
    left_out: list[str] = field(default_factory=list)

    def added(self, table: str) -> list[Row]:
        return [row for row in self.rows[table].values() if row["action"] == "add"]


def reported(table: str, fact: Row, dump: Reading) -> dict[str, str]:
    """Returns the values that a machine itself gives, of those that the map reads."""
    unvouched = {*fact["from_backup"].split(), *fact["unseen"].split()}
    columns = (column for column in COMPARED[table] if fact[column] and column not in unvouched)
    return {column: fact[column] for column in columns if dump.has(table, column)}


def are_alike(column: str, one: str, other: str) -> bool:
    return one == other or (column == "mac" and digits(one) == digits(other))


def plan(evidence: Evidence, dump: Reading) -> Plan:
    """Returns the changes. The evidence must be under the dump's ids."""
    planner = _Planner(evidence, dump)
    planner.add_vms()
    if "ports" in dump.columns:
        planner.add_ports()
    if "ips" in dump.columns:
        planner.add_addresses()
    if "volumes" in dump.columns:
        planner.add_volumes()
    planner.add_locks()
    planner.add_parents()
    return planner.plan


class _Planner:
    def __init__(self, evidence: Evidence, dump: Reading) -> None:
        self.plan = Plan()
        self._evidence, self._dump = evidence, dump

    def _fact(self, table: str, id: str) -> Row:
        return self._evidence.rows[table].get(id, _NONE)

    def _row(self, table: str, id: str) -> Row:
        """Returns the row as the repair leaves it. It is empty if there will be none."""
        row = self.plan.rows[table].get(id) or self._dump.rows[table].get(id, _NONE)
        return _NONE if row["action"] == "remove" else row

    def _lock(self, table: str, id: str, why: str) -> None:
        if self._row(table, id):
            self.plan.locks[table].setdefault(id, why)

    def _follow(self, table: str, id: str, fact: Row, **own: str) -> None:
        """Stages a row that the dump lacks, or that a machine shows otherwise."""
        if not (old := self._dump.rows[table].get(id)):
            self.plan.rows[table][id] = fact.but(action="add", **own)
            return
        values = reported(table, fact, self._dump)
        if old["locked"] == "true":  # A lock often takes the place of the power.
            values.pop("power", None)
        if changes := {column: new for column, new in values.items() if not are_alike(column, old[column], new)}:
            self.plan.rows[table][id] = old.but(action="update", **changes)

    def add_vms(self) -> None:
        lookalikes = self._lookalikes()
        for id, fact in self._evidence.rows["vms"].items():
            is_new = id not in self._dump.rows["vms"]
            if is_new and id in lookalikes:
                old = lookalikes[id]
                self.plan.left_out.append(f"VM {id} may be the dump's {old}. If so, run {command('match', id, old)}")
            elif is_new and (fact["state"], fact["reason"]) == ("unknown", "unconfirmed"):
                # It may have been deleted before the dump, whose deleted row would then still have its UUID.
                self.plan.left_out.append(f"VM {id} is not in the dump, and no machine shows it. It may be deleted")
            elif fact["state"] == "live" or (is_new and fact["state"] != "absent"):
                self._follow("vms", id, fact, uuid=uuid_of(fact), name=fact["name"] or fact["domain"] or id)
            elif not is_new and self._last_ran_on_a_silent_host(fact):
                # A returning daemon may destroy a domain whose row names another host.
                self._follow("vms", id, Row(host=reported("vms", fact, self._dump).get("host", "")))
        for id in self._dump.rows["vms"] | self.plan.rows["vms"]:
            if why := self._doubt_of_vm(self._fact("vms", id), self._dump.rows["vms"].get(id, _NONE)):
                self._lock("vms", id, why)

    def _last_ran_on_a_silent_host(self, fact: Row) -> bool:
        """Returns whether the VM's latest report is a silent host's, and no other host claims it."""
        is_only_claim = fact["reason"] == "unreachable" and not fact["disputed"]
        is_silent = self._fact("hosts", fact["host"])["state"] == "unknown"
        return is_only_claim and is_silent and fact["power"] in ("running", "paused")

    def _lookalikes(self) -> dict[str, str]:
        """Returns the new VMs that share a MAC or a domain's name with one in doubt, whose UUID the dump lacks."""
        vms = self._dump.rows["vms"]
        open = {id for id, vm in vms.items() if self._fact("vms", id)["state"] == "unknown" and not uuid_of(vm)}
        macs = {digits(port["mac"]): port["vm"] for port in self._dump.rows["ports"].values() if port["vm"] in open}
        domains = {vms[id]["domain"]: id for id in open if vms[id]["domain"]}
        found = {vm["vm"]: domains[vm["domain"]] for vm in self._facts("vms") if vm["domain"] in domains}
        ports = self._facts("ports") if macs else ()
        found |= {
            port["vm"]: macs[digits(port["mac"])] for port in ports if port["mac"] and digits(port["mac"]) in macs
        }
        return {id: old for id, old in found.items() if self._fact("vms", id).is_made_up("vm")}

    def _facts(self, table: str) -> Iterator[Row]:
        return (fact for fact in self._evidence.rows[table].values() if fact["state"] != "absent")

    def _doubt_of_vm(self, fact: Row, old: Row) -> str:
        if fact["state"] == "live":
            return "it is being migrated" * fact["power"].startswith("migrating")
        if fact["state"] == "reserved" and (old["power"] in OFF or old["locked"] == "true"):
            return ""
        return _UNKNOWN.get(fact["reason"], "no machine has it")

    def add_ports(self) -> None:
        old_ports = self._dump.rows["ports"]
        by_mac = {(port["network"], digits(port["mac"])): id for id, port in old_ports.items() if port["mac"]}
        for fact in self._facts("ports"):
            id, vm = fact["port"], fact["vm"]
            if not self._row("vms", vm) or (id in old_ports and fact["state"] != "live"):
                continue
            rival = by_mac.get((fact["network"] * self._dump.has("ports", "network"), digits(fact["mac"])), id)
            if id not in old_ports and rival != id and self._fact("ports", rival)["state"] != "live":
                if (fact["state"], self._fact("ports", rival)["state"]) != ("live", "absent"):
                    self.plan.left_out.append(f"A card of VM {vm} has the MAC {fact['mac']}, as port {rival} may still")
                    self._lock("vms", vm, f"its MAC {fact['mac']} may be another's too")
                    continue
                self.plan.rows["ports"][rival] = old_ports[rival].but(action="remove")
            self._follow("ports", id, fact)
        for id in old_ports | self.plan.rows["ports"]:
            port, fact = self._row("ports", id), self._fact("ports", id)
            if port and fact["state"] != "live" and self._fact("vms", port["vm"])["state"] == "live":
                why = _UNKNOWN.get(fact["reason"], "no machine has it")
                self._lock("vms", port["vm"], f"of its card {port['mac']}, {why}")

    def add_addresses(self) -> None:
        evidence, dump = self._evidence, self._dump
        of_guests = {
            subnet
            for (subnet, _), holders in evidence.ips.items()
            if subnet not in dump.rows["subnets"]
            and any(
                each.state != "absent" and self._row("vms", self._fact("ports", each.port)["vm"]) for each in holders
            )
        }
        # A range that the operator has added may be the only one from which anything can be given out.
        added = {id for id, fact in evidence.rows["subnets"].items() if fact["source"] == "operator"}
        for id in sorted(of_guests | added - dump.rows["subnets"].keys()):
            if (fact := self._fact("subnets", id))["cidr"] and "subnets" in dump.columns:
                self.plan.rows["subnets"][id] = fact.but(action="add")
            else:
                self.plan.left_out.append(f"VMs have addresses in {id}, whose range nothing tells")
        subnets = dump.rows["subnets"] | self.plan.rows["subnets"]
        for key, holders in evidence.ips.items():
            old = dump.ips.get(key, ())
            is_as_it_was = (
                len(old) == len(holders) == 1 and holders[0].state == "live" and holders[0].port == old[0].port
            )
            if key[0] in subnets and not is_as_it_was:
                self._add_address(key, [each for each in holders if each.state != "absent"], old)
        for id, row in self.plan.rows["subnets"].items():
            for ip in (ip for ip in ranges.gateways(row) if (id, ip) not in evidence.ips):
                self._stage_address("add", (id, ip), "", False, "")
        self._free_from_removed_ports()
        self.plan.not_free = ranges.not_free(evidence, subnets)
        named = ((row["subnet"], row["ip"]) for row in self.plan.ips)
        self.plan.withheld = ranges.unguarded(dump, self.plan.not_free, named)

    def _add_address(self, key: Pair, holders: list[Holder], old: tuple[Holder, ...]) -> None:
        if not holders:
            return
        if is_disputed := any(each.state == "conflict" for each in holders):
            for port in {each.port for each in (*holders, *old)} | self._evidence.rivals.get(key, set()):
                self._lock("vms", self._row("ports", port)["vm"], f"its address {key[1]} is claimed twice")
        live = [each for each in holders if each.state == "live"]
        if old and (is_disputed or not live):
            return
        recorded = (each.port for each in live or holders if self._row("ports", each.port) and not is_disputed)
        ports, had = sorted(set(recorded)) if self._dump.has("ips", "port") else [], {each.port for each in old}
        if not ports and old:
            owners = {self._row("ports", port)["vm"] for port in had} - {""}
            if not owners or any(self._fact("ports", each.port)["vm"] for each in live):
                for vm in owners:
                    self._lock("vms", vm, f"its address {key[1]} is on a card that is left out")
                return
        is_shared = self._dump.has("ips", "shared") and any(each.shared for each in live)
        if is_shared and old and all(each.shared for each in old):
            for port in (port for port in ports if port not in had):
                self._stage_address("add", key, port, True, old[0].spelling)
        elif is_shared or had.isdisjoint(ports or [""]) or (len(old) > 1 and len(live) == 1 and not live[0].shared):
            spelling = old[0].spelling if old else self._dump.pool.get(key, "")
            for at, port in enumerate(ports[: None if is_shared else 1] or [""]):
                self._stage_address("update" if old and not at else "add", key, port, is_shared, spelling)

    def _stage_address(self, action: str, key: Pair, port: str, is_shared: bool, spelling: str) -> None:
        shared = str(is_shared).lower()
        self.plan.ips.append(Row(action=action, subnet=key[0], ip=key[1], port=port, shared=shared, spelling=spelling))

    def _free_from_removed_ports(self) -> None:
        """Their addresses stay taken, with no port."""
        removed = {id for id, row in self.plan.rows["ports"].items() if row["action"] == "remove"}
        staged = {(row["subnet"], row["ip"]) for row in self.plan.ips}
        for key, holders in self._dump.ips.items() if removed else ():
            if key not in staged and all(each.port in removed for each in holders):
                self._stage_address("update", key, "", False, holders[0].spelling)

    def add_volumes(self) -> None:
        dump = self._dump
        shown = grouped((fact for fact in self._evidence.attachments.values() if fact["state"] != "absent"), "volume")
        stands_alone = dump.has("volumes", "locked")  # Otherwise the database has volumes only as parts of VMs.
        for fact in self._facts("volumes"):
            id = fact["volume"]
            users = [self._row("vms", each["vm"]) for each in shown[id] if self._row("vms", each["vm"])]
            is_known = id in dump.rows["volumes"]
            if fact["state"] == "live" if is_known else stands_alone or users:
                project = fact["project"] or next((vm["project"] for vm in users), "")
                self._follow("volumes", id, fact, path=path_of(fact), project=project)
        holders = self._add_attachments(shown) if "attachments" in dump.columns else defaultdict(set)
        for id in dump.rows["volumes"] | self.plan.rows["volumes"] if stands_alone else ():
            if why := self._doubt_of_volume(id, shown[id], holders[id]):
                self._lock("volumes", id, why)

    def _add_attachments(self, shown: defaultdict[str, list[Row]]) -> defaultdict[str, set[str]]:
        """Returns the VMs that each volume has once they are applied."""
        holders: defaultdict[str, set[str]] = defaultdict(set)
        for (volume, vm), old in self._dump.attachments.items():
            fact = self._evidence.attachments.get((volume, vm), _NONE)
            is_elsewhere = any(each["state"] == "live" for each in shown[volume]) and not self._is_shared(volume, shown)
            is_unseen = fact["state"] != "live" and fact["reason"] in ("", "unconfirmed")
            is_running = self._fact("vms", vm)["state"] == "live"
            if (fact["state"] == "absent" and is_running) or (is_unseen and is_elsewhere):
                self.plan.attachments[volume, vm] = old.but(action="remove")
                shown[volume] = [each for each in shown[volume] if each is not fact]
                continue
            holders[volume].add(vm)
            if not fact and is_running:
                self._lock("vms", vm, f"it may or may not have volume {volume}")
        for volume, facts in shown.items():
            for fact in (each for each in facts if self._row("volumes", volume) and self._row("vms", each["vm"])):
                vm, is_live = fact["vm"], fact["state"] == "live"
                if fact["state"] == "unknown":
                    self._lock("vms", vm, f"of its volume {volume}, {_UNKNOWN.get(fact['reason'], 'nothing is sure')}")
                if vm in holders[volume] or fact["reason"] == "conflict" or not (is_live or fact["state"] == "unknown"):
                    continue
                if holders[volume] and not self._is_shared(volume, shown):
                    self._lock("vms", vm, f"its volume {volume} may be another's too")
                    continue
                self.plan.attachments[volume, vm] = fact.but(action="add")
                holders[volume].add(vm)
        return holders

    def _is_shared(self, volume: str, shown: defaultdict[str, list[Row]]) -> bool:
        is_declared = "true" in (
            self._fact("volumes", volume)["multiattach"],
            self._row("volumes", volume)["multiattach"],
        )
        return is_declared or sum(each["state"] == "live" for each in shown[volume]) > 1

    def _doubt_of_volume(self, id: str, shown: list[Row], holders: set[str]) -> str:
        """A volume that stays with its VM is not given out, and that VM's lock keeps it there."""
        if any(each["vm"] not in holders or each["reason"] == "conflict" for each in shown):
            return "a VM has it, or may have it, of which the database cannot say so"
        if holders:
            return ""
        if (fact := self._fact("volumes", id))["state"] != "live":
            return _UNKNOWN.get(fact["reason"], "no machine has it")
        if id in self._evidence.exported:
            return "it is served to a host"
        return "a VM on a host that has not answered may have it" * self._evidence.may_hide_volumes

    def add_locks(self) -> None:
        for table, reasons in self.plan.locks.items():
            for id, why in reasons.items():
                if (row := self._row(table, id))["locked"] != "true":
                    self.plan.rows[table][id] = row.but(action=row["action"] or "update", locked="true", why=why)

    def add_parents(self) -> None:
        """Stages the hosts and projects that staged rows name, and that the dump lacks."""
        for table in ("vms", "volumes"):
            for row in self.plan.rows[table].values():
                for parent, column in (("hosts", "host"), ("projects", "project")):
                    id, is_read = row[column], parent in self._dump.columns and self._dump.has(table, column)
                    if id and is_read and id not in self._dump.rows[parent]:
                        self.plan.rows[parent][id] = self._fact(parent, id).but(action="add", **{column: id})
