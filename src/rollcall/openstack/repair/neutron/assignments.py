"""Which addresses each reported port has after the repair, and which others it may use."""

from collections.abc import Callable

from rollcall.backup.openstack import schema
from rollcall.model.ids import subnet_id
from rollcall.model.tables import ANY_SUBNET, gathered
from rollcall.openstack.repair.evidence import Address, Fact
from rollcall.openstack.repair.neutron.addresses import Addresses
from rollcall.openstack.repair.neutron.networks import Subnet
from rollcall.openstack.repair.neutron.pairs import Pairs
from rollcall.openstack.repair.work import Doubt, Topic, Work


class Assignments:
    def __init__(self, work: Work, addresses: Addresses) -> None:
        self.work, self.addresses, self.sql = work, addresses, addresses.sql
        self.pairs = Pairs(work, addresses)
        self._pairs: dict[tuple[str, str], set[str]] = {}  # The MACs with which a port may use an address.
        self._paired: set[tuple[str, str]] = set()  # Each port with its pairs' MACs, and `/0` as agents say it.
        for pair in work.databases.one("neutron").rows(schema.AddressPair):
            self._paired |= {(pair.port_id, pair.mac_address.lower()), (pair.port_id, pair.ip_address[-2:])}
            self._pairs.setdefault((pair.port_id, pair.ip_address), set()).add(pair.mac_address.lower())
        self._leased = {  # A DHCP server knows the network of a MAC even while its VM is stopped.
            (address.mac, address.ip): work.evidence.subnets.get(address.subnet, Fact())["network"]
            for address in work.evidence.addresses
            if address.mac and address.subnet != ANY_SUBNET
        }
        self._only_leased: dict[str, set[str]] = {}  # By MAC: what DHCP has given it, and no port claims.
        for address in work.evidence.addresses:
            if address.state == "reserved" and address.mac and not address.port:
                self._only_leased.setdefault(address.mac, set()).add(address.ip)

    def is_leased(self, row: schema.Port, ip: str) -> bool:
        return self._leased.get((row.mac_address.lower(), ip)) == row.network_id

    def leased_network(self, fact: Fact) -> str:
        return next(filter(None, (self._leased.get((fact["mac"], ip)) for ip, _, _ in _unclaimed(fact))), "")

    def repair(self, row: schema.Port, fact: Fact, *, is_new: bool) -> bool:
        """Returns whether the port's own addresses have changed."""
        before = self._own(row)
        leases = self._follow_dhcp(row, fact)
        # An agent remembers what a VM's port passed until it stopped. The dump may be newer than that.
        may_be_past = not is_new and not self.work.evidence.is_in_use(fact)
        allow = self._check_pair if may_be_past else self._allow
        claimed = [each for each in self.work.evidence.addresses_by_port.get(fact["port"], ()) if each.claimed]
        doubted = set()
        for address in claimed:
            if address.ip in before | leases or self._is_replaced(row, address.ip, leases):
                continue
            if may_be_past and self._is_remembered(fact) and not self._is_stateless(row, address.ip):
                self._doubt(row, fact, f"lacks {address.ip}, which it had when its VM stopped")
                doubted.add(address.ip)
            else:
                self._give_claimed(row, fact, address)
        for ip, mac, where in _unclaimed(fact):
            if where != "flows" and self._is_replaced(row, ip, leases):
                continue
            # The firewall shows an added address just like a shared one. DHCP can tell them apart.
            is_own = (is_new and not fact["network"]) or self.is_leased(row, ip) or self._is_derived(row, ip)
            if is_own and self.addresses.give(row, ip, take=False):
                continue
            if is_own:
                self._check_floating(row, fact, ip)
            if where == "flows":
                allow(row, ip, _shown(fact, mac))
            elif is_own:
                self._doubt(row, fact, f"lacks {ip}, which {self._rival(row, ip)}")
        for entry in gathered(fact, "allowed_ranges"):
            cidr, mac = entry.split(",")
            allow(row, cidr, _shown(fact, mac))
        for entry in () if fact["exact_pairs"] else self.work.evidence.pairs.get(row.id, "").split():
            self._allow(row, *entry.split(","))
        for unpaired in fact["unpaired"].split():
            if (row.id, unpaired) not in self._paired:
                self._lacks_pair(row, fact, unpaired)
        if fact["vm"]:
            outdated = "metadata" if fact["owned_by"] in ("flows", "ovn") else ""
            seen = leases | {each.ip for each in claimed} | {ip for ip, _, at in _unclaimed(fact) if at != outdated}
            self._drop_stale(row, fact, (self._own(row) - before) | doubted, seen)
            self._name_overruled(row, fact)
        return self._own(row) != before

    def _name_overruled(self, row: schema.Port, fact: Fact) -> None:
        """A running guest keeps what its firewall passes, but nothing tells whether DHCP was behind that or ahead."""
        is_enforced = fact["owned_by"] == "flows" and self.work.evidence.is_in_use(fact)
        for ip in sorted(self._only_leased.get(fact["mac"], ())) if is_enforced else ():
            if self.is_leased(row, ip) and not self._passes(row, ip, ""):
                why = f"lacks {ip}, which DHCP has given it, but its firewall does not pass"
                remedy = "If the loss cut short a change of its addresses, make that again"
                self.work.note(Topic.LOST, f"Port {row.id} of VM {fact['vm']} {why}. {remedy}.")

    def _follow_dhcp(self, row: schema.Port, fact: Fact) -> set[str]:
        """Neither nova's metadata nor an agent's memory shows a renumbering. Returns the leases that the port has."""
        evidence, is_remembered = self.work.evidence, self._is_remembered(fact)
        found = evidence.leases_by_mac.get(fact["mac"], ()) if is_remembered or fact["owned_by"] == "metadata" else ()
        leases = set()
        for ip in (each["ip"] for each in found if each["subnet"] == subnet_id(row.network_id, each["ip"])):
            is_vacated = is_remembered and evidence.ports.get(self.addresses.holder(row, ip) or "", Fact()).absent
            if self.addresses.give(row, ip, take=evidence.is_in_use(fact) or is_vacated):
                leases.add(ip)
            else:
                self._doubt(row, fact, f"lacks {ip}, which {self._rival(row, ip)}")
        for subnet, ip in list(self.addresses.of_port[row.id]):
            if self._is_replaced(row, ip, leases):
                self._drop(row, subnet, ip)
        return leases

    def follow_unseen(self, row: schema.Port, leases: set[str], is_vacant: Callable[[schema.Port, str], bool]) -> bool:
        """DHCP must go on offering a silent host's guest what it does now. Returns whether the port has changed."""
        before = self._own(row)
        self.work.script.about(f"Corrected: the addresses of unseen port {row.id}")
        for ip in sorted(leases - before):
            if self.addresses.give(row, ip, take=is_vacant(row, ip)):
                self.work.note(Topic.CORRECTED, f"port {row.id} is unseen, and has {ip}, which DHCP gives it")
            else:
                why = f"lacks {ip}, which DHCP gives it, and which {self._rival(row, ip)}"
                self.work.note(Topic.LOST, f"Port {row.id} is unseen, and {why}.")
        for subnet, ip in list(self.addresses.of_port[row.id]):
            if self._is_replaced(row, ip, leases & self._own(row)):
                self._drop(row, subnet, ip)
        return self._own(row) != before

    def _is_remembered(self, fact: Fact) -> bool:
        return fact["owned_by"] in ("flows", "ovn") and not self.work.evidence.is_in_use(fact)

    def _is_stateless(self, row: schema.Port, ip: str) -> bool:
        subnet = self.addresses.networks.subnet_of(row.network_id, ip)
        return subnet is not None and subnet.is_stateless

    def _is_derived(self, row: schema.Port, ip: str) -> bool:
        """neutron gives every port of a network its address in a new stateless subnet, and DHCP lists none of them."""
        subnet = self.addresses.networks.subnet_of(row.network_id, ip)
        return subnet is not None and subnet.derives(ip, row.mac_address) and not self._passes(row, ip, "")

    def _is_replaced(self, row: schema.Port, ip: str, leases: set[str]) -> bool:
        """Whether DHCP gives the port another address of that family, and would list this one if the port had it."""
        others = [each for each in leases if (":" in each) == (":" in ip)]
        subnet = self.addresses.networks.subnet_of(row.network_id, ip) if others else None
        if ip in leases or subnet is None or subnet.is_stateless:
            return False
        space = self.work.evidence.subnets.get(subnet.space, Fact())
        is_dhcps_list = space["source"].startswith("agent") and "neutron_subnets" not in space["from_backup"]
        served = space["neutron_subnets"].split() if is_dhcps_list else []
        return f"{subnet.id}={subnet.range}" in served or any(each in subnet for each in others)

    def _drop(self, row: schema.Port, subnet: Subnet, ip: str) -> None:
        self.work.note(Topic.CORRECTED, f"port {row.id} has {ip} no more")
        self.addresses.free(row.id, subnet, ip)

    def _own(self, row: schema.Port) -> set[str]:
        return {ip for _, ip in self.addresses.of_port[row.id]}

    def _give_claimed(self, row: schema.Port, fact: Fact, address: Address) -> None:
        """Another port loses an address only to one that surely has it."""
        ip, is_in_use = address.ip, self.work.evidence.is_in_use(fact)
        is_hearsay = fact["owned_by"] == "metadata"  # That may be older than the dump.
        if address.disputed:  # Who reported last shows nothing. DHCP was told by the lost database.
            is_given = self.is_leased(row, ip) and self.addresses.give(row, ip, take=is_in_use)
        else:
            holder = self.work.evidence.ports.get(self.addresses.holder(row, ip) or "", Fact())
            is_sure = address.state == "live" and not address.shared and (is_in_use or holder.absent)
            is_given = self.addresses.give(row, ip, take=is_sure and not is_hearsay)
        if is_given:
            return
        self._check_floating(row, fact, ip)
        if is_enforced := is_in_use and not is_hearsay:
            self._allow(row, ip, "")
        if address.disputed or not is_enforced:
            why = f"lacks {ip}, which {'is in conflict' if address.disputed else self._rival(row, ip)}"
            self._doubt(row, fact, why)
            if is_in_use and is_hearsay:
                self.work.keep_stopped(f"{fact['host']}: port {row.id} {why}", fact["host"])

    def _check_floating(self, row: schema.Port, fact: Fact, ip: str) -> None:
        """For an address that the port seems to have, but not so surely that it passes."""
        if self.work.evidence.is_in_use(fact) and self.addresses.is_floating(row, ip):
            why = f"it would take {ip} from port {row.id}, unless that floating IP is deleted first"
            self.work.keep_stopped(f"every host with an L3 agent: {why}", daemon="neutron-l3-agent")

    def _rival(self, row: schema.Port, ip: str) -> str:
        holder = self.addresses.holder(row, ip)
        return f"port {holder} has" if holder else "is in no known subnet"

    def _drop_stale(self, row: schema.Port, fact: Fact, gained: set[str], seen: set[str]) -> None:
        """Beside its successor, an old address would be offered to the guest again."""
        is_shown = self.work.evidence.is_in_use(fact) and fact["owned_by"] in ("flows", "ovn")
        for subnet, ip in list(self.addresses.of_port[row.id]):
            if ip in seen:
                continue
            is_replaced = any((":" in new) == (":" in ip) for new in gained)
            is_released = (subnet.space, ip) in self.work.evidence.released
            if is_shown and (is_replaced or is_released) and not self.is_leased(row, ip):
                self._drop(row, subnet, ip)
            elif is_shown or is_replaced:
                self._doubt(row, fact, f"seems to have {ip} no more", Doubt.LEFTOVER)

    def _doubt(self, row: schema.Port, fact: Fact, why: str, doubt: Doubt = Doubt.UNKNOWN) -> None:
        if fact["vm"]:
            self.work.doubt(fact["vm"], doubt, f"port {row.id} {why}")
        else:
            self.work.note(Topic.LOST, f"Port {row.id} {why}.")

    def _lacks_pair(self, row: schema.Port, fact: Fact, what: str) -> None:
        why = f"has an allowed address pair for {what} that cannot be read whole from iptables"
        self._doubt(row, fact, why, Doubt.INEXACT)
        if self.work.evidence.is_in_use(fact):
            self.work.keep_stopped(f"{fact['host']}: port {row.id} {why}", fact["host"])

    def _passes(self, row: schema.Port, ip: str, mac: str) -> bool:
        """With no `mac`, any will do."""
        macs = {each for end in ("", "/32", "/128") for each in self._pairs.get((row.id, ip + end), ())}
        if ip in self._own(row):
            macs.add(self.work.evidence.ports.get(row.id, Fact())["mac"] or row.mac_address)
        return mac in macs if mac else bool(macs)

    def _check_pair(self, row: schema.Port, ip: str, mac: str) -> None:
        """Give a stopped port a pair that it had, if running ports still admit that as the port's."""
        if self._passes(row, ip, mac):
            return
        fact, is_listed = self.work.evidence.ports.get(row.id, Fact()), self.pairs.is_listed(row, ip)
        if is_listed:
            self._allow(row, ip, mac)
        if is_listed and self.work.evidence.has_blind_spot:
            self._doubt(row, fact, f"has a pair for {ip}, which may be an unseen port's by now", Doubt.LEFTOVER)
        elif not is_listed:  # Unless hosts show that it has gone, the lock must last: no later repair sees the pair.
            why = f"has no pair for {ip}, which it could use when its VM stopped"
            self._doubt(row, fact, why, Doubt.INEXACT if is_listed is None else Doubt.LEFTOVER)

    def _allow(self, row: schema.Port, ip: str, mac: str) -> None:
        """The address or range is in use, so the firewall must go on letting it pass."""
        fact = self.work.evidence.ports.get(row.id, Fact())
        own = fact["mac"] or row.mac_address
        if not self._passes(row, ip, mac):
            if not mac and set(fact["unpaired"].split()) - {
                "/0"
            }:  # Its own MAC is only one of those that may be meant.
                self._lacks_pair(row, fact, ip)
            # neutron refuses every update of a port that has a pair and no port security.
            if fact["owner"] != "dhcp" and fact["firewall"] != "off":
                self.pairs.add(row.id, mac or own, ip)
            self.work.note(Topic.LOST, f"Port {row.id} may use {ip}, but is not known to own it.")


def _shown(port: Fact, mac: str) -> str:
    """The hybrid firewall's flows do not show a pair's MAC. Without iptables the agent then gives the port's own."""
    return mac if (port["firewall"] and not port["unpaired"]) or port["exact_pairs"] or mac != port["mac"] else ""


def _unclaimed(port: Fact) -> list[list[str]]:
    """Addresses that the port may use, but may not own: each with a MAC, and where it was seen."""
    return [entry.split(",") for entry in gathered(port, "unclaimed")]
