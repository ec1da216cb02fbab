"""Who could hold an address, and which proofs of its freedom the store may have."""

import ipaddress
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from itertools import chain, combinations, pairwise, product

import numpy as np

from rollcall.drill.check.files import KEYS, Mask, Row, Table, among, canonical, distinct
from rollcall.drill.check.fleet import END, Act, Host, one_of_each_fate
from rollcall.drill.check.places import Places, Racks
from rollcall.drill.check.truth import Life, Truth
from rollcall.drill.check.view import View


@dataclass(eq=False)
class Subnet:
    row: Row
    registrar: Host | None
    reach: list[Host]  # One host of each fate: enough to say whether all of them, or any, can be heard.
    subnets: "Subnets"
    # The store may not have this definition, or has cause to distrust it. Then no proof is demanded of it or from it.
    doubtful: bool = False
    shown_by: list[Life] | None = None  # If set, the store knows of it only once it has seen one of these claims.
    # The claims that can tell the store its reach, or None if an agent surely tells that from the start.
    told_by: list[Life] | None = None
    tellers: list[Host] = field(default_factory=list)  # Every host that could tell it.
    definitions: list[Row] = field(default_factory=list)  # From every source.
    kin: list["Subnet"] = field(default_factory=list)  # The others on its network whose ranges may overlap its own.

    @cached_property
    def racks(self) -> Racks:
        return self.subnets.racks_of(self.row)

    @cached_property
    def cidr(self) -> ipaddress.IPv4Network | ipaddress.IPv6Network:
        return ipaddress.ip_network(self.row["cidr"], strict=False)

    @property
    def declares_registrar(self) -> bool:
        return any(row["registrar"] for row in self.definitions)

    def reaches(self, host: Host) -> bool:
        return not self.racks or host.rack in self.racks

    def surely_known(self, view: View) -> bool:
        return self.shown_by is None or any(life.surely_seen(view) for life in self.shown_by)

    def believed_racks(self, view: View, surely: bool) -> Racks:
        """The racks that it surely, or possibly, reaches for the store. What only the backup states is fleet-wide."""
        if surely:
            told = any(host.up_during(0, view.done) for host in self.tellers) or "added" in self.row
        else:
            told = self.told_by is None or any(life.surely_held(view) for life in self.told_by)
        return self.racks if told else frozenset()

    def seals(self, view: View) -> list[Act]:
        """The commands that may have made the store its only allocator. Each needs an answer from all in its reach."""
        name, acts = self.row["subnet"], (act for act in view.fleet.acts if act.at <= view.done and not act.refused)
        holders = [host for host in self.reach if host.kind != "storage" and host.expected]
        return [
            act
            for act in acts
            if (act.args[0] == "seal" and {name, "--all"} & {*act.args}) or act.args[:3] == ["subnet", "add", name]
            if self.row.get("added") or all(h.up_during(0, act.done) or h.vouched_during(0, act.done) for h in holders)
        ]

    def awaits_seal(self, view: View, surely: bool) -> bool:
        """A guest on its network has no address filter, so no roll call shows an address to be free."""
        hosts = self.subnets.unfiltered.get(self.row["network"], [])
        hosts = hosts + [host for host in self.subnets.unfiltered.get("*", []) if self.reaches(host) or not surely]
        if not hosts or self.row.get("added"):
            return False
        if surely:
            heard = view.settled and any(not host.troubled for host in hosts)
            return heard and not self.declares_registrar and not self.seals(view)
        done = (View(view.fleet, act.at, act.done) for act in self.seals(view) if act.ok and act.done <= view.sent)
        advanced = view.fleet.acted("epoch", view.done)  # Seals lapse with their generation.
        is_sealed = not advanced and any(self._surely_called(then, or_attested=True) for then in done)
        return not is_sealed and (not self.registrar or self.doubtful)

    def lacks(self, view: View, during: bool = False) -> str | None:
        """Says what a roll call of its reach surely lacks. With `during`, one that was made for this request."""
        if self.seals(view):
            return None
        racks, places = self.believed_racks(view, surely=True), self.subnets.places
        if self.doubtful and racks:
            return None
        holders = (self.reach if racks else self.subnets.everyone) + view.unplaced(surely=True)
        for host in holders:
            silent = not (host.up_during(view.sent, view.done) if during else view.may_reach(host))
            if silent and host.kind != "storage" and not view.excuses(host, anywhere=not racks):
                return f"{host.name} could hold it and has not answered"
        if not self.declares_registrar and (lost := places.adrift(view)):
            return f"{lost.name} has left its rack, could hold it and has not answered"
        return places.unaccounted(racks, view)

    def may_await(self, view: View) -> list[Host]:
        racks = self.believed_racks(view, surely=False)
        outsiders = self.subnets.places.outsiders(racks, view)
        return (self.reach if racks else self.subnets.everyone) + view.unplaced(surely=False) + outsiders

    def _surely_called(self, view: View, or_attested: bool) -> bool:
        heard = (view.surely_reaches(h) or (or_attested and view.surely_attests(h)) for h in self.may_await(view))
        racks = self.believed_racks(view, surely=False)
        return not self.doubtful and all(heard) and self.subnets.places.surely_accounted(racks, view, or_attested)

    def surely_covered(self, view: View) -> bool:
        everyone = all(each._surely_called(view, or_attested=False) for each in (self, *self.kin))
        return everyone and all(view.surely_reaches(each.registrar) for each in (self, *self.kin) if each.registrar)

    def may_have_proof(self, view: View) -> bool:
        if self.registrar and not self.doubtful:
            return view.may_reach(self.registrar) or view.may_be_vouched(self.registrar)
        return self.declares_registrar or not (self.lacks(view) or self.awaits_seal(view, surely=True))

    def surely_has_proof(self, view: View) -> bool:
        return all(each._surely_has_own_proof(view) for each in (self, *self.kin))

    def _surely_has_own_proof(self, view: View) -> bool:
        if self.registrar:
            # A registrar that only the backup names, and that does not serve the subnet, proves nothing.
            trusted = bool(self.tellers) or self._surely_called(view, or_attested=True)
            return not self.doubtful and trusted and view.surely_reaches(self.registrar)
        is_called = self.surely_known(view) and self._surely_called(view, or_attested=True)
        return is_called and not self.awaits_seal(view, surely=False)

    @cached_property
    def gateways(self) -> set[str]:
        """Whichever source named them, for this subnet or its kin."""
        rows = (row for each in (self, *self.kin) for row in each.definitions)
        return {canonical("ip", ip) for row in rows for ip in row.get("gateway_ip", "").split()}

    @cached_property
    def pools(self) -> list[list[range]]:
        """The allocation pools, as numbers, for each source that gives any."""
        texts = {row["allocation_pools"] for row in self.definitions if row.get("allocation_pools")}
        ends = [[[int(ipaddress.ip_address(ip)) for ip in pool.split("-")] for pool in text.split()] for text in texts]
        return [[range(pool[0], pool[-1] + 1) for pool in pools] for pools in ends]

    def offers(self, ip: str, surely: bool) -> bool:
        """Surely so only clear of the ends of the range, where routers and broadcasts usually are."""
        try:
            address, cidr, margin = ipaddress.ip_address(ip), self.cidr, 2 * surely
        except ValueError:
            return False
        inside = address in cidr and margin <= int(address) - int(cidr.network_address) < cidr.num_addresses - margin
        pooled = [any(int(address) in pool for pool in pools) for pools in self.pools] or [True]
        return inside and (all(pooled) if surely else any(pooled)) and ip not in self.gateways


def _overlapping(subnets: list[Subnet]) -> Iterator[tuple[Subnet, Subnet]]:
    """Ranges nest or lie apart, so one pass in order finds every pair. An unknown range may overlap any."""
    ranged, unknown = ([each for each in subnets if bool(each.row["cidr"]) == has] for has in (True, False))
    yield from chain(combinations(unknown, 2), product(unknown, ranged))
    around: list[Subnet] = []
    for subnet in sorted(ranged, key=lambda each: (each.cidr.version, int(each.cidr[0]), each.cidr.prefixlen)):
        around = [each for each in around if each.cidr.overlaps(subnet.cidr)]
        yield from product(around, [subnet])
        around = [*around, subnet]


class Subnets:
    def __init__(self, truth: Truth) -> None:
        self.truth, self.fleet, files = truth, truth.fleet, truth.files
        self.places = Places(truth)
        self._reaches: dict[Racks, list[Host]] = {}
        self.everyone = one_of_each_fate(list(self.fleet.hosts.values()))
        in_backup = {row["subnet"]: row for row in files.backup["subnets"].rows()}
        added = (row for event in files.events for row in event.get("add", {}).get("subnets", ()))
        stated = [*in_backup.values(), *files.live["subnets"].rows(), *(files.row("subnets", row) for row in added)]
        stated = [*self._added_by_operators(), *stated]
        self.by_id = {name: self.describe(row) for name, row in {row["subnet"]: row for row in stated}.items()}
        for row in stated:
            self.by_id[row["subnet"]].definitions.append(row)
        self._undefined = self._find_undefined(files.live["ips"])
        self._find_kin()
        self.heard = self._heard_at_once(files.live["ips"])
        fleeting = self._fleeting(files.live["ips"])
        for name, subnet in self.by_id.items():
            old = in_backup.get(name, {})
            same = all(old.get(column) == subnet.row[column] for column in ("cidr", "racks", "registrar"))
            subnet.shown_by = None if same else fleeting.get(name)
            heard = name in self.heard and (not old or name not in fleeting or self._known_when_first_asked(subnet))
            subnet.doubtful = not (same or heard) or ("subnets", (name,)) in truth.changed
            subnet.told_by = fleeting.get(name) if name in self.heard else []
        end = View(self.fleet, END, END)
        self.heard = {name for name in self.heard if self.get(name).surely_known(end)}
        # The store reckons with a rack that a subnet reaches, though no agent is in it. So does every subnet's `reach`
        # that is this same list.
        believed = [*files.live["subnets"].rows(), *(row for name, row in in_backup.items() if name not in self.heard)]
        empty = {rack for row in believed for rack in self.racks_of(row) if not self.fleet.racks.get(rack)}
        self.everyone += [self.fleet.host(rack) for rack in sorted(empty)[:1]]
        self._doubt_unproven_claims(files.live["ips"])
        self._doubt_later_claims()
        self._find_tellers()

    def get(self, subnet: str) -> Subnet:
        return self.by_id.get(subnet) or self._undefined.get(subnet) or self._unknown(subnet, "")

    @cached_property
    def unfiltered(self) -> dict[str, list[Host]]:
        """By network, one host of each fate among those that say so of it."""
        found = defaultdict(list)
        for row in self.truth.files.live["hosts"].rows():
            for network in row.get("unfiltered", "").split():
                found[network].append(self.fleet.host(row["host"]))
        return {network: one_of_each_fate(hosts) for network, hosts in found.items()}

    def _unknown(self, subnet: str, network: str) -> Subnet:
        row = {"subnet": subnet, "network": network, "cidr": "", "racks": "", "registrar": ""}
        return Subnet(row, None, self.everyone, self, doubtful=True)

    def racks_of(self, row: Row) -> Racks:
        """A rack's name may hold spaces, so the list stands for every known rack that a run of its words spells."""
        words = row["racks"].split()
        spaced = [rack for rack in self._spaced_racks if f" {rack} " in f" {' '.join(words)} "]
        covered = {word for rack in spaced for word in rack.split()}
        return frozenset([*spaced, *(word for word in words if word not in covered or self.fleet.racks.get(word))])

    @cached_property
    def _spaced_racks(self) -> list[str]:
        return [rack for rack in self.fleet.racks if " " in rack]

    def is_binding(self, row: Row) -> bool:
        subnet = self.get(row["subnet"])
        return any(each.row["registrar"] == row["host"] for each in (subnet, *subnet.kin))

    def keys_on_network(self, subnet: str, ip: str) -> list[tuple[str, str]]:
        return [(subnet, ip), *((each.row["subnet"], ip) for each in self.get(subnet).kin)]

    def lives_on_network(self, subnet: str, ip: str) -> list[Life]:
        return [life for key in self.keys_on_network(subnet, ip) for life in self.truth.lives("ips", key)]

    def _added_by_operators(self) -> list[Row]:
        rows = []
        for act in self.fleet.acts:
            if act.args[:2] == ["subnet", "add"] and not act.refused:
                words = [part for word in act.args[3:] for part in word.split("=", 1)]
                given: dict[str, list[str]] = defaultdict(list)
                for option, value in pairwise(words):
                    given[option].append(value)
                row = {"subnet": act.args[2], "registrar": "", "added": "true", "racks": " ".join(given["--rack"])}
                row |= {"gateway_ip": " ".join(given["--gateway"]), "allocation_pools": " ".join(given["--pool"])}
                rows += [
                    row | {"network": "".join(given["--network"]), "cidr": cidr} for cidr in given["--cidr"] if act.ok
                ]
        return rows

    def _find_undefined(self, ips: Table) -> dict[str, Subnet]:
        """Subnets that only addresses name. An address is on its port's network all the same."""
        codes, firsts = np.unique(ips.columns["subnet"], return_index=True)
        lacking = np.array([ips.words["subnet"].texts[code] not in self.by_id for code in codes.tolist()], bool)
        later = (life.row for (table, _), lives in self.truth.changed.items() if table == "ips" for life in lives)
        return {
            row["subnet"]: self._unknown(row["subnet"], port.row["network"])
            for row in (*ips.rows(firsts[lacking]), *later)
            if row["subnet"] not in self.by_id
            for port in self.truth.lives("ports", (row["port"],))
        }

    def _find_kin(self) -> None:
        networks: dict[str, list[Subnet]] = defaultdict(list)
        for subnet in (*self.by_id.values(), *self._undefined.values()):
            networks[subnet.row["network"]].append(subnet)
        for network, subnets in networks.items():
            for a, b in _overlapping(subnets) if network and len(subnets) > 1 else ():
                a.kin.append(b)
                b.kin.append(a)

    def _find_tellers(self) -> None:
        later = [
            (key[0], life.host)
            for (table, key), lives in self.truth.changed.items()
            if table == "ips"
            for life in lives
        ]
        stated = {row["subnet"] for row in self.truth.files.live["subnets"].rows()}
        stated |= {key[0] for table, key in self.truth.changed if table == "subnets"}
        found: dict[str, list[Host]] = defaultdict(list)
        for name, host in self.holders + later:
            found[name].append(host)
        for name in stated:
            subnet = self.get(name)
            subnet.tellers = [subnet.registrar] if subnet.registrar else one_of_each_fate(found[name])

    def bindings(self, table: Table) -> Mask:
        """Which rows of an ips table are a registrar's."""
        registrars = np.full(len(table.words["subnet"].texts), -1)
        for name, subnet in self.by_id.items():
            if subnet.registrar and name in table.words["subnet"].codes:
                registrars[table.code(("subnet",), (name,))] = table.code(("host",), (subnet.registrar.name,))
        return np.asarray(registrars[table.columns["subnet"]] == table.columns["host"])

    def describe(self, row: Row) -> Subnet:
        fleet, racks = self.fleet, self.racks_of(row)
        if racks not in self._reaches:
            # A rack with no known agent is uncovered, and a host with no known rack could be in any.
            hosts = [host for rack in sorted(racks) for host in fleet.racks.get(rack) or [fleet.host(rack)]]
            self._reaches[racks] = one_of_each_fate(hosts + fleet.racks.get("", [])) if racks else self.everyone
        return Subnet(row, fleet.host(row["registrar"]) if row["registrar"] else None, self._reaches[racks], self)

    def _pairs(self, ips: Table) -> list[tuple[str, Host]]:
        codes = distinct(ips.columns["subnet"].astype(np.int64) << 32 | ips.columns["host"]).tolist()
        subnets, hosts = ips.words["subnet"].texts, ips.words["host"].texts
        return [(subnets[code >> 32], self.fleet.host(hosts[code & 0xFFFFFFFF])) for code in codes]

    def _heard_at_once(self, ips: Table) -> set[str]:
        """The subnets that an untroubled agent reports."""
        self.holders = self._pairs(ips)
        seers = [(name, subnet.registrar) for name, subnet in self.by_id.items() if subnet.registrar]
        seers += [(name, host) for name, host in self.holders if not self.get(name).registrar]
        live = {row["subnet"] for row in self.truth.files.live["subnets"].rows()}
        return {name for name, host in seers if not host.troubled} & live

    def _known_when_first_asked(self, subnet: Subnet) -> bool:
        """Until the store has seen it, the backup's other definition stands."""
        asks = ((each["sent"], each.get("read") or each.get("provision", {})) for each in self.truth.files.requests)
        name = subnet.row["subnet"]
        first = min((sent for sent, what in asks if what.get("subnet") == name or "scope" in what), default=END)
        return subnet.surely_known(View(self.fleet, first, first))

    def _fleeting(self, ips: Table) -> dict[str, list[Life]]:
        """Subnets with no registrar whose every address may have left before an untroubled agent reported it.

        Each comes with the claims that could show it later.
        """
        claims: dict[str, list[Life]] = defaultdict(list)
        changed = [key for table, key in self.truth.changed if table == "ips"]
        for key in changed:
            claims[key[0]] += [life for life in self.truth.lives("ips", key) if not life.host.troubled]
        untroubled = np.array([not self.fleet.host(name).troubled for name in ips.words["host"].texts])
        stays = untroubled[ips.columns["host"]] & ~np.isin(ips.keys, [ips.code(KEYS["ips"], key) for key in changed])
        lasting = {ips.words["subnet"].texts[code] for code in np.unique(ips.columns["subnet"][stays]).tolist()}
        heard = self.heard - lasting
        return {
            name: lives
            for name, lives in claims.items()
            if name in heard and not self.get(name).registrar
            if not any(life.sure <= 0 and life.died > self.fleet.settled for life in lives)
        }

    def _doubt_unproven_claims(self, ips: Table) -> None:
        """A claim outside the reach, or on an address that the registrar does not hold, withdraws a proof."""
        for name, host in self.holders:
            subnet = self.get(name)
            subnet.doubtful |= not subnet.reaches(host) and host is not subnet.registrar
        bound = self.bindings(ips)
        registered = [ips.code(("subnet",), (name,)) for name, subnet in self.by_id.items() if subnet.registrar]
        claims = ips.keys[~bound & np.isin(ips.columns["subnet"], registered)]
        for code in np.unique(claims[~among(claims, ips.keys[bound])] >> 32).tolist():
            self.get(ips.words["subnet"].texts[code]).doubtful = True

    def _doubt_later_claims(self) -> None:
        for (table, key), lives in self.truth.changed.items():
            if table == "ips":
                subnet = self.get(key[0])
                claims = [life for life in lives if life.host is not subnet.registrar and not life.provisioned]
                bound_until = max((life.died for life in lives if life.host is subnet.registrar), default=0)
                for claim in claims:
                    unbound = subnet.registrar is not None and bound_until < claim.died
                    subnet.doubtful |= unbound or not subnet.reaches(claim.host)
