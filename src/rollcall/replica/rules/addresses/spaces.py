"""Address spaces. An address belongs to a network, whichever subnet's id its row has.

Rows are kept by subnet and address, since most subnets overlap no other. Two subnets are *partners* if they may have an
address in common: their ranges overlap on one network, or one *strays* onto the other's network. A subnet strays if one
of its ports is on a network that its row does not state. A *loose* subnet has no stated network at all, as when it is
newer than the backup and its registrar is silent.
"""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np

from rollcall.model.made_up import has_true_port
from rollcall.model.rows import IpRow, SubnetRow
from rollcall.model.tables import ANY_SUBNET, Key
from rollcall.replica.columns.column import Numbers, view
from rollcall.replica.facts.backup.contradictions import allowed
from rollcall.replica.facts.backup.rows import Backup
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.facts.fleet.topology import Topology
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.reported import CURRENT
from rollcall.replica.facts.state import State
from rollcall.replica.rules.addresses import crossings
from rollcall.replica.rules.addresses.crossings import Place
from rollcall.replica.rules.addresses.crowds import Crowd, Crowds, Extent
from rollcall.replica.rules.addresses.held_astray import HeldAstray


class Neighbour(NamedTuple):
    """A subnet through which others could hold some of a subnet's addresses."""

    name: str
    spans: list[range]
    is_sure: bool = True  # Or else it only may be on the same network.


class Sample(NamedTuple):
    """Of possible neighbours that have one range and are of one `kind`, any answers the `question` for all."""

    question: Hashable  # The kinds are kept under it until the next entry.
    kind: Callable[[str], Hashable]


_MOST_SAMPLES = 100_000
_ALL_LOOSE = ("", "")  # A key among the mates that is no subnet's networks.
_FEW_ROWS = 16  # Of a subnet. One of these nearly always shows what is sought.
_FEW_NAMERS = 8  # It is quicker to look at each.


class Spaces:
    def __init__(self, state: State, topology: Topology, claims: Claims, backup: Backup, held: HeldAstray) -> None:
        self._state, self._topology, self._claims, self._backup = state, topology, claims, backup
        self._held = held
        self._basis: object = None
        self._met: set[Key] = set()  # Addresses that have a rival.
        self._numbering = claims.numbering
        # Where subnets have had ports: by network, and then by subnet and IP version, with an address that shows it.
        self._placed = defaultdict[str, dict[tuple[str, int], Key | None]](dict)
        self._listed: dict[str, set[tuple[str, int]]] = {}  # The same by the backup.
        self._listed_names: set[str] = set()
        self._once_on = defaultdict[str, set[str]](set)  # By subnet: the networks under which either has ever had it.
        self._holders: dict[str, crossings.Holders] | None = None  # By address, while `unchanging`.
        self._screened = 0  # How many addresses have been looked at.
        self._strays_at, self._strays = -1, dict[Place, ranges.Extents[str]]()  # Those that witnesses show.
        self._sampled_at = -1, -1
        self._samples: dict[tuple[Hashable, Hashable], list[str]] = {}
        self._start()

    def _start(self) -> None:
        self._rows: dict[str, SubnetRow] = {}  # Of the subnets that are not loose.
        self._on = defaultdict[str, set[str]](set)  # Those, by network.
        self._loose: set[str] = set()
        self._crowds = Crowds(self._topology, self._claims, self._backup, self._loose, self._shown_networks)
        self._pairs: dict[str, set[tuple[str, str]]] = {}  # By network.
        self._partners: dict[str, set[str]] = {}
        self._mates: dict[tuple[str, ...], tuple[str, ...]] = {}
        self._gateways: dict[tuple[str, str], frozenset[str]] = {}
        self._named = 0  # How many subnets have been looked at.

    def refresh(self, piled: dict[str, Numbers]) -> None:
        """Touches each address that may have gained or lost a rival.

        Call it before `Troubles` judges. The `piled` rows count as touched.
        """
        claims, state = self._claims, self._state
        names, changed = claims.redescribed, set[str]()
        if self._numbering != claims.numbering:
            self._numbering, self._basis = claims.numbering, None
        basis = state.backup.id, state.backup.index, bool(state.backup.missing)
        stated = {name: self._stated(name) for name in names}
        if basis != self._basis or (None in stated.values() and any(not stated[n] for n in names if n in self._rows)):
            if basis != self._basis:
                listed, self._listed = crossings.listed_places(self._backup.columns, self._backup.telling)
                self._listed_names = set(listed)
                for network, found in self._listed.items():
                    for name, _ in found:
                        self._once_on[name].add(network)
            self._start()
            self._basis, self._screened = basis, claims.length("ips")  # Pairing looks at them all.
            names.update(self._topology.subnet_names(), self._listed_names)
            claims.touched["ips"] |= self._met
            changed.update(self._placed)
        if self._named < len(claims.notes.subnet_numbers):
            names.update(named := crossings.named_subnets(claims, self._named))
            self._crowds.stir(named)
            self._named = len(claims.notes.subnet_numbers)
        for name in names:
            row = stated[name] if name in stated else self._stated(name)
            if self._gateways or not row or row != self._rows.get(name):
                changed.update(self._describe(name, row))
        names.clear()
        if self._loose:
            self._crowds.stir(self._loose.intersection(key[0] for key in claims.touched["ips"] | claims.calmed["ips"]))
            for rows in claims.calmed_addresses:
                self._crowds.stir_rows(rows)
        first, self._screened = self._screened, claims.length("ips")
        changed |= self._place(self._on_further_networks(piled["ports"]) if "ports" in piled else [])
        if changed:
            self._pair(changed)
        if self._partners:
            self._touch_meetings(self._partners, first)
            if "ips" in piled and len(rows := crossings.among(claims, piled["ips"], self._partners)):
                claims.touch_rows("ips", rows)
            for rows in claims.calmed_addresses:
                rows = crossings.among(claims, rows, self._partners)
                claims.calmed["ips"].update(crossings.meetings(claims, rows, self._partners))
            keys = claims.touched["ips"] | claims.calmed["ips"]
            claims.touched["ips"].update(other for key in keys for other in self._twins(key))

    def _stated(self, name: str) -> SubnetRow | None:
        subnet = self._topology.subnet(name)
        return subnet.row if subnet and subnet.row.network else None

    def _describe(self, name: str, new: SubnetRow | None) -> list[str]:
        """Returns the networks whose pairs may have changed."""
        old = self._rows.get(name)
        networks = [row.network for row in (old, new) if row]
        for key in (("", name), *((network, "") for network in networks)):
            self._gateways.pop(key, None)
        if not new:
            if name not in self._loose and name != ANY_SUBNET:
                self._loose.add(name)
                self._crowds.stir([name])
                self._mates.clear()
            return []
        if old == new:
            return []
        if old:
            self._on[old.network].discard(name)
        self._rows[name] = new
        self._on[new.network].add(name)
        self._mates.clear()
        if name in self._loose:
            self._loose.remove(name)
            self._crowds.stir([name])
        return networks

    def _on_further_networks(self, rows: Numbers) -> list[Key]:
        """The ports of these rows, but for those that only repeat the network of a current row before them."""
        columns, status = self._claims.columns, view(self._claims.status["ports"])
        before = columns.index["ports"].before(rows)
        repeats = columns.same("ports", [3], rows, columns, before) & (status[before] == CURRENT)
        return columns.rows("ports", rows[~repeats], 1)

    def _place(self, ports: list[Key]) -> set[str]:
        """Find the networks of new addresses, and of those whose port has come or changed since."""
        claims = self._claims
        if not (ports or claims.touched["ports"] or claims.calmed["ports"] or claims.telling):
            return set()
        moved = crossings.addresses_of(claims, [*ports, *claims.touched["ports"]], claims.calmed["ports"])
        rows, claims.telling = np.append(np.array(claims.telling, np.int64), moved), []
        found, portless = crossings.places(claims, rows, ended=True)
        if self._loose:
            self._crowds.stir_rows(rows)
        for hashed in portless:
            claims.watched_keys.add("ports", hashed)
        if self._partners and len(moved):
            again = crossings.among(claims, moved, self._partners)
            claims.touched["ips"].update(claims.columns.rows("ips", again, 2))
        changed = set()
        for (name, (network, version)), example in found.items():
            if network and name != ANY_SUBNET:
                if (name, version) not in self._placed[network] and name not in self._on.get(network, ()):
                    changed.add(network)
                if not self._placed[network].get((name, version)):  # A later one is likelier to have ended.
                    self._placed[network][name, version] = example
                self._once_on[name].add(network)
        return changed

    def _strays_on(self, network: str) -> list[tuple[str, int]]:
        if self._state.backup.missing:  # It describes most subnets, and its last part pairs them all again.
            return []
        return [each for each in self._placed.get(network, ()) if each[0] not in self._on.get(network, ())]

    def _pair(self, networks: set[str]) -> None:
        paired = [network for network in networks if self._pairs.pop(network, None)]
        for network in networks:
            stated, strays = self._on.get(network, ()), self._strays_on(network)
            if len(stated) + len(strays) > 1:
                extents = {name: ranges.extent(self._rows[name]) for name in stated}
                for name, version in strays:
                    extents.setdefault(name, []).append(ranges.WHOLE[version])
                if pairs := {pair for pair in ranges.overlapping(extents) if pair[0] != pair[1]}:
                    self._pairs[network] = pairs
                    paired.append(network)
        if not paired:
            return
        self._partners = {}
        for one, other in set[tuple[str, str]]().union(*self._pairs.values()):
            self._partners.setdefault(one, set()).add(other)
            self._partners.setdefault(other, set()).add(one)
        self._claims.touched["ips"] |= self._met
        self._touch_meetings({name for network in paired for pair in self._pairs.get(network, ()) for name in pair}, 0)

    def _touch_meetings(self, names: Iterable[str], first: int) -> None:
        if len(rows := crossings.rows_in(self._claims, names, first)):
            self._claims.touched["ips"].update(crossings.meetings(self._claims, rows, self._partners))

    def _twins(self, key: Key) -> list[Key]:
        """The same address in partners of its subnet, wherever it has rows."""
        others = [(name, key[1]) for name in sorted(self._partners.get(key[0], ()))]
        return [other for other in others if self._claims.find("ips", other)]

    def _must_pair(self, key: Key, partner: str, network: str) -> bool:
        """Whether they are partners for this address on this network. Other pairs depend on when it was asked."""
        stated = [ranges.extent(self._rows[name]) for name in (key[0], partner) if name in self._on.get(network, ())]
        whole = [ranges.WHOLE[ranges.version(key[1])]]
        return bool(ranges.common(*[*stated, whole, whole][:2]))

    def _port_networks(self, claim: Claim[IpRow]) -> set[str]:
        ports = self._claims.current("ports", (claim.row.port,)) if claim.role == "claim" else ()
        return {port.row.network for port in ports if port.row.network}

    def _networks(self, name: str, claims: Iterable[Claim[IpRow]]) -> set[str]:
        """Where a port and its subnet's row disagree, the address is on both networks."""
        stated = self._rows.get(name)
        return {
            stated.network if stated else "",
            *(each for claim in claims for each in self._port_networks(claim)),
        } - {""}

    def named(self) -> set[str]:
        """Returns every subnet that a row of ips has, in a report or in the backup."""
        return {*self._claims.notes.subnet_numbers, *self._listed_names}

    def has_unplaced(self) -> bool:
        return ANY_SUBNET in self._claims.notes.subnet_numbers or ANY_SUBNET in self._listed_names

    def paired(self) -> Iterable[str]:
        """Returns the subnets that have a partner."""
        return self._partners.keys()

    def may_have_rivals(self, keys: set[Key]) -> set[Key]:
        """Returns those of these addresses that may have rivals now, or had some."""
        return (
            (keys & self._met).union(key for key in keys if key[0] in self._partners)
            if self._partners or self._met
            else set()
        )

    def rivals(self, key: Key) -> list[Claim[IpRow]]:
        """Returns the current claims and bindings of this same address, on its network, under other subnets' ids."""
        return [claim for claim in self._in_partners(key) if claim.role != "witness"]

    def elsewhere(self, key: Key) -> list[Claim[IpRow]]:
        """Returns every current row that may be of this address under another id, with witnesses and `ANY_SUBNET`."""
        return self._in_partners(key) + self._claims.current("ips", (ANY_SUBNET, key[1]))

    def _in_partners(self, key: Key) -> list[Claim[IpRow]]:
        if key[0] not in self._partners:
            return []
        networks = self._networks(key[0], self._claims.current("ips", key))
        found = (claim for other in self._twins(key) for claim in self._claims.current("ips", other))
        return [
            claim
            for claim in found
            if any(
                self._must_pair(key, claim.row.subnet, on)
                for on in self._networks(claim.row.subnet, [claim]) & networks
            )
        ]

    def clash(self, key: Key, claims: list[Claim[IpRow]]) -> Key | None:
        """Returns the root of the conflict, if a rival gives the address of these current claims to another port."""
        rivals = self.rivals(key)
        (self._met.add if rivals else self._met.discard)(key)
        if not (rivals and claims):
            return None
        holders = claims + [claim for claim in rivals if claim.role == "claim"]
        ports = {claim.row.port for claim in holders}
        if any(has_true_port(claim.row) for claim in holders):
            ports.update(claim.row.port for claim in rivals if claim.row.port)
        if len(ports) < 2 or all(claim.row.shared == "true" for claim in holders):
            return None
        return min(claim.row[:2] for claim in holders)

    def networks(self, subnet: Subnet) -> tuple[str, ...]:
        """Returns the network that the subnet's row states, or else those that its ports and its other rows show.

        With none, it is any.
        """
        if subnet.row.network:
            return (subnet.row.network,)
        return self._shown_networks(subnet.name, ranges.version(subnet.row.cidr))

    def _shown_networks(self, name: str, version: int) -> tuple[str, ...]:
        found = {row.network for rows in self.descriptions(name) for row in rows}
        for network in self._once_on.get(name, ()):
            if (name, version) in self._listed.get(network, ()) or self._has_port_on(name, (network, version)):
                found.add(network)
        return tuple(sorted(found - {""}))

    def neighbours(self, subnet: Subnet) -> list[Neighbour]:
        """Returns the subnets that overlap this one on its network. One that nobody describes may have any range."""
        return self._with_witnesses(subnet, self._by_claims(subnet))

    def _with_witnesses(self, subnet: Subnet, found: list[Neighbour]) -> list[Neighbour]:
        """Adds those that do not state its network, but under which a port on it holds an address."""
        version = ranges.version(subnet.row.cidr)
        for network in filter(None, self.networks(subnet)):
            if not (others := self._held.candidates(network).difference(self._on.get(network, ()))):
                continue
            strays = self._by_range((network, version), others)
            met = set(strays.meeting(ranges.extent(subnet.row)))
            for name in sorted(met.difference([subnet.name], (each.name for each in found))):
                if self._held.holds_on(name, (network, version)):
                    found.append(Neighbour(name, strays.spans[name]))
        return found

    def _by_range(self, place: Place, names: set[str]) -> ranges.Extents[str]:
        """Returns the ranges of these subnets. They are kept until any subnet's description changes."""
        if self._strays_at != (now := self._topology.reach_changes):
            self._strays_at, self._strays = now, {}
        if place not in self._strays or self._strays[place].spans.keys() != names:
            known, whole = ((name, self._topology.subnet(name)) for name in names), [ranges.WHOLE[place[1]]]
            self._strays[place] = ranges.Extents({name: ranges.extent(it.row) if it else whole for name, it in known})
        return self._strays[place]

    def _by_claims(self, subnet: Subnet) -> list[Neighbour]:
        if subnet.name in self._rows:
            return self._neighbours_on(subnet.row.network, subnet, self._partners.get(subnet.name, ()))
        found = {}
        for network in filter(None, self.networks(subnet)):
            others = [*self._on[network], *(name for name, _ in self._placed[network])]
            for each in self._neighbours_on(network, subnet, others):
                if each.name != subnet.name and ranges.common(each.spans, ranges.extent(subnet.row)):
                    found[each.name] = each
        return [found[name] for name in sorted(found)]

    def possible_neighbours(self, subnet: Subnet, sample: Sample | None = None, ip: str = "") -> list[Neighbour]:
        """Returns the neighbours, and the subnets that may be because one of the two states no network.

        Thousands may have one range, so whoever asks for each subnet takes a `sample`.
        """
        found = [each for each in self.neighbours(subnet) if not ip or ranges.holds(each.spans, ip)]
        others: dict[str, Extent] = {}
        for group, extent, names in self._crowds_of(subnet, ip):
            others |= dict.fromkeys(self._sampled(sample, group, names) if sample else names, extent)
        unsure = others.keys() - {subnet.name, *(each.name for each in found)}
        return found + [Neighbour(name, list(others[name]), False) for name in sorted(unsure)]

    def may_have_neighbours(self, subnet: Subnet, ip: str = "") -> bool:
        """Returns whether `possible_neighbours` would find any."""
        if any(not ip or ranges.holds(each.spans, ip) for each in self.neighbours(subnet)):
            return True
        return any(len(names) > 1 or subnet.name not in names for *_, names in self._crowds_of(subnet, ip))

    def _crowds_of(self, subnet: Subnet, ip: str) -> Iterator[Crowd]:
        for group, extent, names in self._crowds.of(subnet) if self._loose and subnet.name else ():
            if names and (not ip or ranges.holds(extent, ip)):
                yield group, extent, names

    def _sampled(self, sample: Sample, group: Hashable, names: set[str]) -> list[str]:
        """The first two of each kind, since one may be the subnet that asks."""
        if self._sampled_at != (now := (self._state.index, self._topology.reach_changes)):
            self._sampled_at, self._samples = now, {}
        if (found := self._samples.get((sample.question, group))) is None:
            kinds = defaultdict[Hashable, list[str]](list)
            for name in sorted(names):
                kinds[sample.kind(name)].append(name)
            if len(self._samples) >= _MOST_SAMPLES:
                self._samples.clear()
            found = self._samples[sample.question, group] = [name for each in kinds.values() for name in each[:2]]
        return found

    def _neighbours_on(self, network: str, subnet: Subnet, others: Iterable[str]) -> list[Neighbour]:
        """Among these, and those that only the backup's ports put there."""
        place = network, version = network, ranges.version(subnet.row.cidr)
        listed = {name for name, each in self._listed.get(network, ()) if each == version} - self._on[network]
        found = []
        for name in sorted(listed.union(others)):
            if name in self._on[network]:
                if ranges.common(spans := ranges.extent(self._rows[name]), ranges.extent(subnet.row)):
                    found.append(Neighbour(name, spans))
            elif name in listed or self._has_port_on(name, place):
                known = self._topology.subnet(name)
                found.append(Neighbour(name, ranges.extent(known.row) if known else [ranges.WHOLE[version]]))
        return found

    def _has_port_on(self, name: str, place: Place) -> bool:
        """Exact, although what is kept only grows: replicas that judge at different times must agree."""
        placed, entry = self._placed[place[0]], (name, place[1])
        if not (example := placed.get(entry)):
            return False
        if not any(place[0] in self._port_networks(claim) for claim in self._claims.current("ips", example)):
            rows = crossings.rows_in(self._claims, [name])
            found = (crossings.places(self._claims, some)[0].get((name, place)) for some in (rows[:_FEW_ROWS], rows))
            placed[entry] = next(filter(None, found), None)
            if not placed[entry]:
                self._claims.await_place(name)
        return bool(placed[entry])

    def mates(self, subnet: Subnet) -> tuple[str, ...]:
        """Returns this subnet, and every other that is stated to be on its network or is loose, whatever its range."""
        networks = self.networks(subnet)
        if networks not in self._mates:
            stated = [name for network in networks for name in self._on.get(network, ())] if networks else self._rows
            self._mates[networks] = tuple(sorted({*stated, *self._loose}))
        return self._mates[networks]

    def namers(self, subnet: Subnet, ip: str) -> list[str]:
        """Returns the other subnets under whose ids a report or the backup may name this address on this network."""
        names = self.mates(subnet)
        for network in self.networks(subnet):
            placed = (*self._placed.get(network, ()), *self._listed.get(network, ()))
            if strays := {name for name, _ in placed} - self._on[network] - self._loose:
                names = tuple(sorted({*names, *strays}))
        if self.has_unplaced():
            names = (*names, ANY_SUBNET)
        if len(names) < 2:
            return []
        found = crossings.subnets_with((self._claims.columns, self._backup.columns), names, ip)
        return [name for name in found if name != subnet.name]

    def likely_holders(self, subnet: Subnet, ip: str) -> list[str]:
        """Returns the address's `namers`, less loose ones in which no reported claim or witness of the address can pass
        `may_share`."""
        if len(self._loose) <= _FEW_NAMERS:
            return self.namers(subnet, ip)
        if _ALL_LOOSE not in self._mates:
            self._mates[_ALL_LOOSE] = tuple(sorted(self._loose))
        loose, networks, known = self._mates[_ALL_LOOSE], self.networks(subnet), self._holders
        holders = (known or {}).get(ip) or crossings.holders(self._claims, loose, ip)
        if known is not None:
            known[ip] = holders
        others = {ANY_SUBNET} if self.has_unplaced() else set()
        for network in networks:
            placed = (*self._placed.get(network, ()), *self._listed.get(network, ()))
            others.update(self._on.get(network, ()), (name for name, _ in placed if name not in self._loose))
        names = tuple(sorted(others if networks else others.union(self._rows)))
        found = crossings.subnets_with([self._claims.columns], names, ip) if names else []
        return sorted({*found, *(loose[at] for at in holders.on(networks))} - {subnet.name})

    @contextmanager
    def unchanging(self) -> Iterator[None]:
        """Has each address's holders looked up only once. It is for a listing, during which no row changes."""
        self._holders = {}
        try:
            yield
        finally:
            self._holders = None

    def may_share(self, subnet: Subnet, name: str, reported: list[Claim[IpRow]], listed: list[IpRow]) -> bool:
        """Returns whether an address's rows under `name`, one of its `namers`, may be on this subnet's network."""
        networks = self.networks(subnet)
        return not networks or any(self._may_be_on(network, name, reported, listed) for network in networks)

    def _may_be_on(self, network: str, name: str, reported: list[Claim[IpRow]], listed: list[IpRow]) -> bool:
        claims, backup = self._claims, self._backup
        if name == ANY_SUBNET:
            return True
        if stated := self._rows.get(name):
            ports = [p.row for each in reported if each.role == "claim" for p in claims.find("ports", each.row[2:3])]
            if any((name, ranges.version(row.ip)) in self._listed.get(network, ()) for row in listed):
                ports += [port for row in listed for port in backup.find("ports", row[2:3])]
            return stated.network == network or any(port.network == network for port in ports)
        # Only its port can show that a loose subnet's address is elsewhere.
        found = [
            [each.row for each in claims.find("ports", c.row[2:3])] or backup.find("ports", c.row[2:3])
            for c in reported
        ]
        found += [
            backup.find("ports", row[2:3]) + [each.row for each in claims.find("ports", row[2:3])] for row in listed
        ]
        return any(not ports or any(port.network in ("", network) for port in ports) for ports in found)

    def descriptions(self, name: str) -> list[list[SubnetRow]]:
        """Returns every row of the subnet, by kind of source, the most trusted first."""
        known = self._state.map
        others = (known.former_subnets, known.added_subnets, known.backup_subnets)
        return [sorted(known.reported_subnets.get(name, ())), *([table[name]] for table in others if name in table)]

    def allocatable(self, subnet: Subnet) -> list[range]:
        """Returns the subnet's range, within its allocation pools if any source states some.

        Most agents cannot see those. What a registrar or the backup keeps back on its network is left out.
        """
        spans = [ranges.usable(subnet.row.cidr)]
        if ranges.version(subnet.row.cidr) == 6:
            spans = ranges.without(spans, [ranges.MAPPED])
        if self._state.map.is_outdated(subnet.name) and (newer := self._state.map.backup_subnets.get(subnet.name)):
            spans = ranges.common(spans, allowed(newer))
        for rows in self.descriptions(subnet.name):
            if stated := [pools for row in rows if row.attributes and (pools := ranges.pools(row)) is not None]:
                for pools in stated:
                    spans = ranges.common(spans, pools)
                break
        for name in (subnet.name, *(each.name for each in self.neighbours(subnet))):
            listed = self._state.map.backup_subnets.get(name)
            for row in filter(None, (*next(filter(None, self.descriptions(name)), ()), listed)):
                spans = ranges.without(spans, ranges.kept_back(row)) if "kept_back" in row.attributes else spans
        return spans

    def gateways(self, name: str) -> frozenset[str]:
        """Returns every address that any source has named as a gateway on this subnet's network."""
        stated = self._rows.get(name)
        key = (stated.network, "") if stated else ("", name)
        if (found := self._gateways.get(key)) is None:
            names, former = self._on[stated.network] if stated else (name,), self._state.map.former_gateways
            rows = (row for each in names for kind in self.descriptions(each) for row in kind if row.attributes)
            found = frozenset[str]().union(*map(ranges.gateways, rows), *(former.get(each, ()) for each in names))
            if stated or name in self._loose:
                self._gateways[key] = found
        return found

    def is_gateway(self, key: Key) -> bool:
        return key[1] in self.gateways(key[0])

    def may_be_gateway(self, subnet: Subnet, ip: str) -> bool:
        """Returns whether the address may be a gateway on this subnet's network.

        That includes the gateway of a subnet that shares the network, or may, although one of the two does not state
        that. It also includes any host's own address, since its device may lead to this network.
        """
        if self.is_gateway((subnet.name, ip)) or self._topology.hosts_named(ip):
            return True
        ours = set(self.networks(subnet))
        for name in self._loose if subnet.row.network else self.mates(subnet):
            if ip in self.gateways(name) and (other := self._topology.subnet(name)):
                theirs = self.networks(other)
                if not (ours and theirs and ours.isdisjoint(theirs)):
                    return True
        return False

    def gateway_keys(self) -> list[Key]:
        """Returns each gateway, under every subnet that has a row for it."""
        keys: list[Key] = []
        for names in [*filter(None, self._on.values()), *({name} for name in self._loose)]:
            group, sides = tuple(names), (self._claims.columns, self._backup.columns)
            for ip in self.gateways(group[0]):
                keys += [(name, ip) for name in crossings.subnets_with(sides, group, ip)]
        return keys
