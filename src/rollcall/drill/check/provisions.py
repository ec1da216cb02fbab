"""Judges each provision: a grant must have been safe and must last, and a refusal must have had a cause."""

import ipaddress
import uuid
from collections import Counter, defaultdict
from functools import cached_property

import numpy as np

from rollcall.drill.check.dataplane import DataPlane
from rollcall.drill.check.files import Record, Row, canonical, distinct, well_formed
from rollcall.drill.check.fleet import NEVER, SLACK_S, Host
from rollcall.drill.check.rules import Rules
from rollcall.drill.check.subnets import Subnet
from rollcall.drill.check.truth import Life
from rollcall.drill.check.verdicts import Promise, Tally
from rollcall.drill.check.view import View

SIZES = ("vcpus", "ram_mb")


def _said(request: Record) -> str:
    wish = request["provision"]
    asked = " ".join(f"{name} {wish[name]}" for name in ("vm", "subnet", "ip", "host", "volume") if wish.get(name))
    answer = " ".join(str(request[name]) for name in ("outcome", "reason", "host", "ip") if request.get(name))
    return f"{request['id']} ({request['sent']:.2f} to {request['done']:.2f} s), for {asked}, was {answer}"


def _overlap(a: Record, b: Record) -> bool:
    """Whether `b` may have stood in the way of `a`."""
    return a is not b and b["sent"] <= a["done"] and (b["outcome"] != "refused" or a["sent"] <= b["done"])


class Provisions:
    def __init__(self, rules: Rules, plane: DataPlane, tally: Tally) -> None:
        self.rules, self.plane, self.tally = rules, plane, tally
        self.truth, self.fleet, self.files = rules.truth, rules.fleet, rules.truth.files
        self.requests = [request for attempts in plane.attempts.values() for request in attempts]
        self._asking: dict[tuple[str, str], list[Record]] = defaultdict(list)
        self._lives_on: dict[str, list[Life]] = {}
        for request in self.requests:
            wish, span = (
                request["provision"],
                (request["sent"], NEVER if request["outcome"] == "uncertain" else request["done"]),
            )
            ip = canonical("ip", request.get("ip") or wish.get("ip") or "")
            for table, key in (
                ("vms", (wish["vm"],)),
                ("ports", (request.get("port") or "",)),
                ("ips", (wish["subnet"], ip)),
                ("attachments", (wish.get("volume") or "", wish["vm"])),
            ):
                rules.pending[table, key].append(span)
            # An attempt that failed on one host may leave an address reserved that no answer names.
            rules.pending["subnets", (wish["subnet"],)].append((request["sent"], NEVER))
            for column in ("subnet", "volume"):
                self._asking[column, wish.get(column) or ""].append(request)

    def check(self) -> None:
        for vm, attempts in self.plane.attempts.items():
            created = sorted((each for each in attempts if each["outcome"] == "created"), key=lambda each: each["done"])
            if created:
                self._check_lasts(created)
            if rows := self.plane.created.get(vm):
                self._check_made(attempts, created, rows)
            for request in attempts:
                if request["outcome"] != "created":
                    self._check_not_granted(request, attempts, created)

    def _check_lasts(self, created: list[Record]) -> None:
        first, wish = created[0], created[0]["provision"]
        vm, host, ip = wish["vm"], first["host"], canonical("ip", first["ip"] or "")
        for again in created[1:]:
            same = all(again[name] == first[name] for name in ("host", "port", "ip"))
            self.tally.require(Promise.UNIQUE, same, f"{_said(again)}, although {_said(first)}")
        honoured = wish.get("host") in (host, "", None) and canonical("ip", wish.get("ip") or ip) == ip
        self.tally.require(Promise.SAFE_GRANT, honoured, f"{_said(first)}, which is not what it asked for")
        if any(each["action"] == "delete" and each["resource"] == vm for each in self.plane.accepted[host]):
            return
        address = {"subnet": wish["subnet"], "ip": ip, "port": first["port"]}
        wanted: list[tuple[str, Row]] = [
            ("vms", {"vm": vm, "host": host} | {size: str(wish[size]) for size in SIZES}),
            ("ports", {"port": first["port"], "vm": vm, "host": host}),
            ("ips", address | {"host": host}),
        ]
        subnet = self.rules.subnets.get(wish["subnet"])
        if subnet.registrar and not subnet.doubtful:
            wanted.append(("ips", address | {"host": subnet.registrar.name}))
        if volume := wish.get("volume"):
            wanted += [
                ("attachments", {"volume": volume, "vm": vm, "host": host}),
                ("exports", {"volume": volume, "client": host}),
            ]
        for table, row in wanted:
            key = tuple(row.values())[: 2 if table in ("ips", "attachments") else 1]
            there = any(row.items() <= life.row.items() for life in self.truth.lives(table, key))
            self.tally.require(Promise.DURABLE, there, f"{_said(first)}, but after/{table}.csv lacks {row}")

    def _check_made(
        self,
        attempts: list[Record],
        created: list[Record],
        rows: list[tuple[str, Row]],
    ) -> None:
        """Judges what is really on the machines, so that it also covers attempts that ended as uncertain."""
        open_ended = [each for each in attempts if each["outcome"] != "refused"]
        request = (created or open_ended or attempts)[0]
        said = _said(request)
        if not open_ended:
            self.tally.fail(Promise.REFUSED, f"{said}, but it is in after/")
        view = View(
            self.fleet, min(each["sent"] for each in open_ended or attempts), request["done"] if created else NEVER
        )
        copies = Counter(table for table, _ in rows)
        self.tally.require(Promise.UNIQUE, copies["vms"] <= 1 and copies["ports"] <= 1, f"{said}, and made twice")
        for table, row in rows:
            host = self.fleet.host(row["host"])
            if table == "vms":
                causes = self._against_vm(row, host, view)
            elif table == "ips" and not self.rules.subnets.is_binding(row):
                causes = self._against_address(row, host, view)
            elif table == "attachments":
                causes = self._against_volume(row, host, view) + self._against_owner(row, request["provision"])
            else:
                continue
            self.tally.count(Promise.UNIQUE, Promise.SAFE_GRANT)
            for promise, cause in causes:
                self.tally.fail(promise, f"{said}, but {cause}")

    def _in_the_way(self, life: Life, view: View) -> bool:
        """It was there for as long as the request lasted, and nobody had vouched that it was not."""
        return life.stood(view) and not view.excuses(life.host)

    def _vms_on(self, host: Host) -> list[Life]:
        if host.name not in self._lives_on:
            at_first = self.files.live["vms"].find((host.name,), ("host",))
            keys = self._arrivals[host.name].union((row["vm"],) for row in at_first)
            self._lives_on[host.name] = [
                life for key in keys for life in self.truth.lives("vms", key) if life.host is host
            ]
        return self._lives_on[host.name]

    @cached_property
    def _arrivals(self) -> dict[str, set[tuple[str, ...]]]:
        arrivals = defaultdict(set)
        for (table, key), lives in self.truth.changed.items():
            for life in lives if table == "vms" else ():
                arrivals[life.host.name].add(key)
        return arrivals

    def _room(self, host: Host, rows: list[Row] | list[Record], view: View) -> list[bool]:
        """Whether they fit, for each capacity that the store may believe."""
        lives = self.truth.lives("hosts", (host.name,))
        limits = [life.row for life in lives if life.born <= view.done and life.gone >= view.horizon]
        needs = {size: sum(int(row[size] or 0) for row in rows) for size in SIZES}
        return [all(needs[size] <= int(limit[size] or 0) for size in SIZES) for limit in limits] or [False]

    def _against_vm(self, row: Row, host: Host, view: View) -> list[tuple[Promise, str]]:
        causes, key = [], (row["vm"],)
        # The store cannot know of a VM that was born behind a silent agent.
        twins = [life for life in self.truth.lives("vms", key) if not life.provisioned and life.surely_seen(view)]
        if twins or self.files.backup["vms"].find(key):
            causes.append((Promise.UNIQUE, "that id was taken"))
        hypervisors = (each for each in self.rules.subnets.everyone if each.kind == "hypervisor")
        if not _random(row["vm"]) and (silent := next((h for h in hypervisors if view.surely_misses(h, True)), None)):
            causes.append(
                (Promise.SAFE_GRANT, f"its id is no random UUID, and {silent.name} could hide a VM that has it")
            )
        if host.kind != "hypervisor" or not host.up_during(view.sent, view.done):
            causes.append((Promise.SAFE_GRANT, f"{host.name} is no hypervisor that could be heard"))
        load = [
            life.row
            for life in self._vms_on(host)
            if life.row["power"] != "stopped" and life.died >= view.done
            if life.sure <= (view.done if life.provisioned else max(view.horizon, 0))
        ]
        if not any(self._room(host, load, view)):
            causes.append((Promise.UNIQUE, f"{host.name} had no room"))
        return causes

    def _against_address(self, row: Row, host: Host, view: View) -> list[tuple[Promise, str]]:
        subnets = self.rules.subnets
        causes, key, subnet = [], (row["subnet"], row["ip"]), subnets.get(row["subnet"])
        others = [life for life in subnets.lives_on_network(*key) if life.row["port"] != row["port"]]
        for life in others:
            if self._in_the_way(life, view) and (not subnet.doubtful or life.surely_held(view)):
                causes.append((Promise.UNIQUE, f"{life.host.name} held that address"))
        kept = self._in_backup(*key) or any(life.surely_seen(view) for life in others)
        if kept and not causes and not any(self.fleet.acted(verb, view.done) for verb in ("release", "apply")):
            causes.append((Promise.SAFE_GRANT, "that address was reserved"))
        if port := self.rules.unseen_holder(key, view):
            causes.append((Promise.UNIQUE, f"port {port} had that address, unseen by its host"))
        if subnet.awaits_seal(view, surely=True):
            causes.append((Promise.SAFE_GRANT, "a guest could have that address unseen, and its subnet was not sealed"))
        if row["ip"] in subnet.gateways:
            causes.append((Promise.UNIQUE, "that address is a gateway's"))
        elif subnet.pools and not subnet.doubtful and not subnet.offers(row["ip"], surely=False):
            causes.append((Promise.UNIQUE, "that address is outside the allocation pools, and so someone else's"))
        if not subnet.doubtful and not (subnet.reaches(host) and _in_range(subnet, row["ip"])):
            causes.append((Promise.SAFE_GRANT, "the subnet has no such address or does not reach that host"))
        # These proofs are made for the request, so no lag excuses them.
        overlapping = [each for each in (subnet, *subnet.kin) if each is subnet or _in_range(each, row["ip"])]
        registrars = [each.registrar for each in overlapping if each.registrar and not each.doubtful]
        for registrar in registrars:
            if not registrar.up_during(view.sent, view.done) and not view.may_have_dropped(registrar):
                causes.append((Promise.SAFE_GRANT, f"{registrar.name} could not say that the address was free"))
        if not any(each.declares_registrar for each in overlapping) and (lacking := subnet.lacks(view, during=True)):
            causes.append((Promise.SAFE_GRANT, lacking))
        return causes

    def _in_backup(self, subnet: str, ip: str) -> bool:
        return any(self.files.backup["ips"].find(key) for key in self.rules.subnets.keys_on_network(subnet, ip))

    def _against_volume(self, row: Row, host: Host, view: View) -> list[tuple[Promise, str]]:
        volume = row["volume"]
        allowed = self.rules.allowed("volumes", (volume,), view)
        serving = [life for life in allowed.claims if life.host.up_during(view.horizon, view.done)]
        if not serving:
            return [(Promise.SAFE_GRANT, "the volume was unknown")]
        if any(life.row["multiattach"] == "true" for life in serving):
            return []
        for listed in self.files.backup["attachments"].find((volume,), ("volume",)):
            if self.rules.surely_kept((volume, listed["vm"]), view):
                return [(Promise.SAFE_GRANT, f"the volume was reserved for VM {listed['vm']}")]
        others = [life for life in self.truth.attachments(volume) if life.row["vm"] != row["vm"]]
        others = [life for life in others if life.provisioned or life.surely_held(view) or not life.host.troubled]
        others += [life for life in self.truth.lives("exports", (volume,)) if life.row["client"] != host.name]
        taken = [life for life in others if self._in_the_way(life, view) or (life.provisioned and life.died == NEVER)]
        return [(Promise.UNIQUE, f"the volume was in use: {taken[0].row}")] if taken else []

    def _owners(self, volume: str) -> set[str]:
        named = {life.row["project"] for life in self.truth.lives("volumes", (volume,))} - {""}
        return named or {row["project"] for row in self.files.backup["volumes"].find((volume,))} - {""}

    def _against_owner(self, attachment: Row, wish: Record) -> list[tuple[Promise, str]]:
        projects = {life.row["project"] for life in self.truth.lives("vms", (attachment["vm"],))}
        owners = self._owners(attachment["volume"])
        is_theirs = not owners or not owners.isdisjoint({wish.get("volume_project"), *projects})
        return [] if is_theirs else [(Promise.SAFE_GRANT, f"the volume is of project {min(owners)}, and the VM is not")]

    def _may_be_anothers(self, volume: str, wish: Record) -> bool:
        """One that names no project may be that of a VM which has had it."""
        had = [life.row for life in self.truth.attachments(volume)]
        had += self.files.backup["attachments"].find((volume,), ("volume",))
        vms = [life.row for row in had for life in self.truth.lives("vms", (row["vm"],))]
        vms += [vm for row in had for vm in self.files.backup["vms"].find((row["vm"],))]
        owners = self._owners(volume) or {vm["project"] for vm in vms} - {""}
        return bool(owners) and len(owners | {wish.get("volume_project") or wish.get("project") or ""} - {""}) > 1

    def _check_not_granted(self, request: Record, attempts: list[Record], created: list[Record]) -> None:
        self.tally.count(Promise.REFUSED, Promise.GRANTED)
        if request["outcome"] not in ("refused", "uncertain"):
            self.tally.fail(Promise.OUTPUT, f"{_said(request)}, which is not an outcome")
        elif len(attempts) == 1:
            if self._surely_allowed(request):
                self.tally.fail(Promise.GRANTED, f"{_said(request)}, although the evidence allowed it")
        elif request["outcome"] == "refused":
            for earlier in created:
                if earlier["provision"] == request["provision"] and earlier["done"] < request["sent"]:
                    self.tally.fail(Promise.REFUSED, f"{_said(request)}, although {_said(earlier)}")

    def _surely_allowed(self, request: Record) -> bool:
        wish, view = request["provision"], View(self.fleet, request["sent"], request["done"])
        subnet, key = self.rules.subnets.get(wish["subnet"]), (wish["vm"],)
        taken = any(not life.provisioned for life in self.truth.lives("vms", key)) or self.files.backup["vms"].find(key)
        if taken or not well_formed(wish) or not view.calm or not subnet.surely_has_proof(view):
            return False
        is_new = _random(wish["vm"]) and not (uuid.UUID(wish["vm"]).version == 4 and self._may_hide_lost_vms(view))
        is_new &= request.get("reason") != "vm-id-unproven" or self.fleet.has_a_steady_host
        if not is_new and not self._surely_hears_all(view):
            return False
        # The host that the store chose may have failed just after it answered.
        spans = [(host, span) for host in subnet.reach for span in host.troubled if span[0] > 0 or host.delay]
        if any(
            start <= view.done and (view.sent - SLACK_S <= start or (host.delay and view.sent <= end))
            for host, (start, end) in spans
        ):
            return False
        volume_free = not wish.get("volume") or self._volume_surely_free(request, view)
        return volume_free and self._address_surely_free(request, subnet) and self._surely_room(request, subnet, view)

    def _may_hide_lost_vms(self, view: View) -> bool:
        """The store may have been rolled back, and no request since has surely found every hypervisor answering."""
        unvouched = [span for span, hosts in self.fleet.at_cold_starts if view.may_lack_the_word_of(hosts, span[1])]
        if not (ends := [end for start, end in self.fleet.rollbacks + unvouched if start <= view.done]):
            return False
        since = (each for each in self.requests if max(ends) < each["sent"] and each["done"] < view.sent)
        views = (View(self.fleet, each["sent"], each["done"]) for each in since)
        return not any(each.calm and self._surely_hears_all(each) for each in views)

    def _surely_hears_all(self, view: View) -> bool:
        hypervisors = (host for host in self.rules.subnets.everyone if host.kind in ("hypervisor", ""))
        return all(map(view.surely_reaches, hypervisors)) and self.rules.places.surely_accounted(frozenset(), view)

    @cached_property
    def _addresses_named(self) -> Counter[str]:
        live = self.files.live["ips"]
        counts = np.bincount(distinct(live.keys, self.files.backup["ips"].keys) >> 32).tolist()
        named = Counter(dict(zip(live.words["subnet"].texts, counts, strict=False)))
        return named + Counter(key[0] for table, key in self.truth.changed if table == "ips")

    def _address_surely_free(self, request: Record, subnet: Subnet) -> bool:
        name = request["provision"]["subnet"]
        names = [each.row["subnet"] for each in (subnet, *subnet.kin)]
        rivals = [other for each in names for other in self._asking["subnet", each] if _overlap(request, other)]
        if not (ip := canonical("ip", request["provision"].get("ip") or "")):
            unsettled = sum(other["outcome"] != "created" for other in rivals)
            pooled = [sum(pool.stop - pool.start for pool in pools) for pools in subnet.pools]
            size = min([subnet.cidr.num_addresses - 4, *pooled]) - len(subnet.gateways)
            return len(pooled) < 2 and size > sum(self._addresses_named[each] for each in names) + unsettled
        mine = request["outcome"] == "uncertain"
        named = any(not (mine and life.provisioned) for life in self.rules.subnets.lives_on_network(name, ip))
        wanted = any(canonical("ip", other.get("ip") or other["provision"].get("ip") or ip) == ip for other in rivals)
        return subnet.offers(ip, surely=True) and not (named or wanted or self._in_backup(name, ip))

    def _volume_surely_free(self, request: Record, view: View) -> bool:
        volume = request["provision"]["volume"]
        allowed = self.rules.allowed("volumes", (volume,), view)
        if allowed.reasons or not allowed.sure or self._may_be_anothers(volume, request["provision"]):
            return False
        served = allowed.sure[0].row
        if served["multiattach"] == "true" and "multiattach" not in served.get("unseen", "").split():
            return True
        users = self.truth.attachments(volume) + self.truth.lives("exports", (volume,))
        in_use = any(life.born <= view.done and (life.gone >= view.horizon or life.may_be_held(view)) for life in users)
        # The backup's attachment stays unknown for as long as its VM does.
        in_backup = self.files.backup["attachments"].find((volume,), ("volume",))
        earlier = [life.row for life in self.truth.attachments(volume) if life.born <= view.done]
        unexplained = [life.row for life in self.truth.attachments(volume) if life.died <= view.done and not life.why]
        doubted = any(self.rules.allowed("vms", (row["vm"],), view).reasons for row in in_backup + unexplained)
        doubted = doubted or any(self.rules.flights.may_be_open(row["vm"], view) for row in earlier)
        doubted = doubted or any(
            self.rules.allowed("attachments", (volume, row["vm"]), view).reasons for row in earlier
        )
        doubted = doubted or any(self.rules.may_be_kept((volume, row["vm"]), view) for row in in_backup + earlier)
        return not (in_use or doubted or any(_overlap(request, other) for other in self._asking["volume", volume]))

    def _surely_room(self, request: Record, subnet: Subnet, view: View) -> bool:
        wish = request["provision"]
        hosts = [self.fleet.host(wish["host"])] if wish.get("host") else self.fleet.hosts.values()
        unsettled = [
            other["provision"] for other in self.requests if other["outcome"] != "created" and _overlap(request, other)
        ]
        unsettled = list(filter(well_formed, unsettled))
        for host in hosts:
            if host.kind == "hypervisor" and subnet.reaches(host) and view.surely_reaches(host):
                load = [life.row for life in self._vms_on(host) if life.born <= view.done and life.gone >= view.horizon]
                if all(self._room(host, [wish, *load, *unsettled], view)):
                    return True
        return False


def _in_range(subnet: Subnet, ip: str) -> bool:
    try:
        return ipaddress.ip_address(ip) in subnet.cidr
    except ValueError:
        return False


def _random(vm: str) -> bool:
    """Or derived from its request, which marks the third group."""
    try:
        return uuid.UUID(vm).version == 4 or uuid.UUID(vm).time_hi_version == 0x8CA1
    except ValueError:
        return False
