"""Who could hold an address, and which proofs of its freedom the store may have."""

import ipaddress
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from rollcall.drill.check.cables import Cables
from rollcall.drill.check.files import KEYS, Mask, Row, Table
from rollcall.drill.check.fleet import END, Host, View
from rollcall.drill.check.truth import Life, Truth


@dataclass
class Subnet:
    row: Row
    registrar: Host | None
    reach: list[Host]  # One host of each fate: enough to say whether all of them, or any, can be heard.
    cables: Cables
    # The store may not have this definition, or has cause to distrust it. Then no proof is demanded of it or from it.
    doubtful: bool = False
    shown_by: list[Life] | None = (
        None  # If set, the store knows of the subnet only once it has seen one of these claims.
    )

    @cached_property
    def racks(self) -> set[str]:
        return set(self.row["racks"].split())

    @cached_property
    def cidr(self) -> ipaddress.IPv4Network | ipaddress.IPv6Network:
        return ipaddress.ip_network(self.row["cidr"], strict=False)

    def reaches(self, host: Host) -> bool:
        return not self.racks or host.rack in self.racks

    def surely_known(self, view: View) -> bool:
        return self.shown_by is None or any(life.surely_seen(view) for life in self.shown_by)

    def silent_holder(self, view: View) -> Host | None:
        """Someone who could hold its addresses and surely has not answered."""
        if self.doubtful or view.fleet.acted("seal", view.done):
            return None
        holders = self.reach + view.unplaced(surely=True)
        return next((host for host in holders if host.kind != "storage" and view.surely_misses(host)), None)

    def _may_await(self, view: View) -> list[Host]:
        return self.reach + view.may_be_in_any_reach() + self.cables.outsiders(self.racks, view)

    def surely_covered(self, view: View) -> bool:
        return not self.doubtful and all(map(view.surely_reaches, self._may_await(view)))

    def may_have_proof(self, view: View) -> bool:
        if self.registrar and not self.doubtful:
            return view.may_reach(self.registrar) or view.may_be_vouched(self.registrar)
        return not self.silent_holder(view)

    def surely_has_proof(self, view: View) -> bool:
        if self.registrar:
            return not self.doubtful and view.surely_reaches(self.registrar)
        heard = (view.surely_reaches(host) or view.surely_attests(host) for host in self._may_await(view))
        return not self.doubtful and self.surely_known(view) and all(heard)


def one_of_each_fate(hosts: list[Host]) -> list[Host]:
    return list({host.fate: host for host in hosts}.values())


class Subnets:
    def __init__(self, truth: Truth) -> None:
        self.truth, self.fleet, files = truth, truth.fleet, truth.files
        self.cables = Cables(self.fleet)
        self.everyone = one_of_each_fate(list(self.fleet.hosts.values()))
        in_backup = {row["subnet"]: row for row in files.backup["subnets"].rows()}
        rows = in_backup | {row["subnet"]: row for row in files.live["subnets"].rows()}
        added = (row for event in files.events for row in event.get("add", {}).get("subnets", ()))
        rows |= {row["subnet"]: files.row("subnets", row) for row in added}
        self.by_id = {subnet: self.describe(row) for subnet, row in rows.items()}
        self.heard = self._heard_at_once(files.live["ips"])
        fleeting = self._fleeting(files.live["ips"])
        for name, subnet in self.by_id.items():
            old = in_backup.get(name, {})
            same = all(old.get(column) == subnet.row[column] for column in ("cidr", "racks", "registrar"))
            subnet.shown_by = None if same else fleeting.get(name)
            heard = name in self.heard and (not old or name not in fleeting or self._known_when_first_asked(subnet))
            subnet.doubtful = not (same or heard) or ("subnets", (name,)) in truth.changed
        end = View(self.fleet, END, END)
        self.heard = {name for name in self.heard if self.get(name).surely_known(end)}
        # The store reckons with a rack that a subnet reaches, though no agent is in it. So does every subnet's `reach`
        # that is this same list.
        believed = [*files.live["subnets"].rows(), *(row for name, row in in_backup.items() if name not in self.heard)]
        empty = {rack for row in believed for rack in row["racks"].split() if not self.fleet.racks.get(rack)}
        self.everyone += [self.fleet.host(rack) for rack in sorted(empty)[:1]]
        self._doubt_unproven_claims(files.live["ips"])
        self._doubt_later_claims()

    def get(self, subnet: str) -> Subnet:
        nothing = {"subnet": subnet, "cidr": "", "racks": "", "registrar": ""}
        return self.by_id.get(subnet) or Subnet(nothing, None, self.everyone, self.cables, doubtful=True)

    def bindings(self, table: Table) -> Mask:
        """Which rows of an ips table are a registrar's."""
        registrars = np.full(len(table.words["subnet"].texts), -1)
        for name, subnet in self.by_id.items():
            if subnet.registrar:
                registrars[table.code(("subnet",), (name,))] = table.code(("host",), (subnet.registrar.name,))
        return np.asarray(registrars[table.columns["subnet"]] == table.columns["host"])

    def describe(self, row: Row) -> Subnet:
        fleet, reach = self.fleet, self.everyone
        if racks := row["racks"].split():
            # A rack with no known agent is uncovered, and a host with no known rack could be in any.
            reach = [host for rack in racks for host in fleet.racks.get(rack) or [fleet.host(rack)]]
            reach = one_of_each_fate(reach + fleet.racks.get("", []))
        return Subnet(row, fleet.host(row["registrar"]) if row["registrar"] else None, reach, self.cables)

    def _pairs(self, ips: Table) -> list[tuple[str, Host]]:
        codes = np.unique(ips.columns["subnet"].astype(np.int64) << 32 | ips.columns["host"]).tolist()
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
        for code in np.unique(claims[~np.isin(claims, ips.keys[bound])] >> 32).tolist():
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
