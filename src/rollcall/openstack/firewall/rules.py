"""Security rules, and the flows in which a host enforces them, as `machines.network.firewall` reports those."""

import ipaddress
from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple

from rollcall.model.members import Range, listed_members

# A peer is an address with no length, a range, or one of these three.
ANYONE = ""
# For a member whose allowed pair is a `/0`, the Open vSwitch firewall admits what comes from that member's MAC.
# A host lists the whole range, and only the member's own address tells whose it is.
WORLD = {"4": "0.0.0.0/0", "6": "::/0"}
VIA = "via "  # Before that address.


class Rule(NamedTuple):
    direction: str
    version: str
    protocol: str
    first: str
    last: str
    remote: str  # A range, or @ and a group. Empty for anyone, and in a kind of traffic.

    def __str__(self) -> str:
        return ",".join(self)

    @property
    def group(self) -> str:
        return self.remote[1:] if self.remote.startswith("@") else ""

    @property
    def is_usual(self) -> bool:
        """Return whether it is for all egress. neutron gives each new group such rules, so they tell none apart."""
        return self.direction == "egress" and not (self.protocol or self.remote)

    def is_within(self, others: Iterable["Rule"]) -> bool:
        """Return whether they pass all of its kind of traffic between them, whatever their remotes are."""
        alike = [each for each in others if each[:2] == self[:2] and each.protocol in ("", self.protocol)]
        if self.protocol in ("", "1", "58"):  # Nothing, or a type and a code.
            return any(each.first in ("", self.first) and each.last in ("", self.last) for each in alike)
        needed = int(self.first or 1)
        for low, high in sorted((int(each.first or 1), int(each.last or 65535)) for each in alike):
            needed = max(needed, high + 1) if low <= needed else needed
        return needed > int(self.last or 65535)

    def is_part_of(self, others: Iterable["Rule"]) -> bool:
        """Return whether it could have made those, or some of them. A host joins rules for neighbouring ports."""
        return self.is_within(each for each in others if each.protocol == self.protocol)

    def is_like(self, other: "Rule") -> bool:
        """Return whether both would make flows that match the same fields, if they are for no group."""
        return self[:3] == other[:3] and (bool(self.first), bool(self.last)) == (bool(other.first), bool(other.last))


class Peers(NamedTuple):
    """Whom a rule admits."""

    listed: frozenset[str]
    ranges: tuple[Range, ...] = ()  # Those of them that have several addresses.
    open_from: int | None = None  # If a host's list is cut short, any address from here on may be among the rest.

    def lacks(self, wanted: frozenset[str]) -> frozenset[str]:
        """Return those whom it surely does not admit."""
        if ANYONE in self.listed:
            return frozenset()
        return frozenset(peer for peer in wanted - self.listed if not self._may_have(peer))

    def _may_have(self, peer: str) -> bool:
        if peer.startswith(VIA):
            own = peer.removeprefix(VIA)
            return WORLD[version_of(own)] in self.listed and (own in self.listed or self._is_cut_off(own))
        if peer == ANYONE or peer in WORLD.values():
            return False
        return self._is_cut_off(peer) or any(_contains(each, range_of(peer)) for each in self.ranges)

    def _is_cut_off(self, peer: str) -> bool:
        return self.open_from is not None and int(range_of(peer).network_address) >= self.open_from


class Flow(NamedTuple):
    """A kind of traffic that passes, and with whom."""

    traffic: Rule
    peers: Peers
    is_list: bool = False  # The peers are the members of some group.
    is_own: bool = False  # The port is among them.


class View(NamedTuple):
    """What a host enforces for a port. Most ports share theirs with others."""

    firewall: str
    memberless: str
    project: str
    is_hybrid: bool  # The firewall is iptables.
    own: frozenset[str]  # The port's addresses, if that firewall has no ipsets. It then leaves them out of a group.
    is_behind: bool  # The host may have been held, or kept from the message bus, since an earlier repair.
    provisional: frozenset[Rule]  # The project's rules that a repair made for addresses in a list.

    @property
    def flows(self) -> tuple[Flow, ...]:
        return flows_in(self.firewall, self.provisional)

    @property
    def idle(self) -> list[Rule]:
        """Return the kinds of traffic that it admits from a group which has no address."""
        return [Rule._make(word.removesuffix("@").split(",")) for word in self.memberless.split()]

    @property
    def is_stateless(self) -> bool:
        return "stateless" in self.firewall


def unpassed(traffic: Rule, wanted: frozenset[str], flows: Iterable[Flow]) -> frozenset[str]:
    """Return those of the wanted peers to whom the flows refuse some of this traffic."""
    parts = []
    for flow in (each for each in flows if each.traffic[:2] == traffic[:2]):
        if traffic.is_within([flow.traffic]):
            wanted = flow.peers.lacks(wanted)
        elif flow.traffic.protocol == traffic.protocol:
            parts.append(flow)
    if not wanted or not traffic.is_within(each.traffic for each in parts):
        return wanted
    refused = [(each.traffic, each.peers.lacks(wanted)) for each in parts]
    return frozenset(peer for peer in wanted if not traffic.is_within(it for it, out in refused if peer not in out))


@lru_cache(maxsize=1 << 16)
def peers_of(listed: frozenset[str], *, is_cut: bool = False) -> Peers:
    """Return the peers that these are, with their ranges parsed."""
    ranges = tuple(range_of(peer) for peer in listed if "/" in peer and peer not in WORLD.values())
    return Peers(listed, ranges, max(int(range_of(peer).network_address) for peer in listed) if is_cut else None)


@lru_cache(maxsize=1 << 16)
def range_of(text: str) -> Range:
    """Return the range that the text spells, which may be one address."""
    return ipaddress.ip_network(text, strict=False)


def peer_of(text: str) -> str:
    """Return an address or a range in the one spelling that peers have."""
    found = range_of(text)
    return str(found if found.num_addresses > 1 else found.network_address)


def remote_of(text: str) -> str:
    """Return an address or a range as a rule has it, which is empty for the whole world."""
    return str(found) if text and (found := range_of(text)).prefixlen else ""


def version_of(peer: str) -> str:
    """Return the peer's version of IP."""
    return "6" if ":" in peer else "4"


def _contains(whole: Range, part: Range) -> bool:
    return whole.version == part.version and whole.prefixlen <= part.prefixlen and part.network_address in whole


@lru_cache(maxsize=1 << 17)
def flows_in(firewall: str, provisional: frozenset[Rule] = frozenset()) -> tuple[Flow, ...]:
    """Return the flows in an agent's report of a port. Those for provisional rules count as lists."""
    flows, members = [], dict[Rule, set[str]]()
    for word in sorted(set(firewall.split()) - {"none", "off", "stateless"}):
        rule = Rule._make(word.split(","))
        traffic = rule._replace(remote="")
        if rule.group:
            words = listed_members(rule.remote, rule.version)
            listed = frozenset(peer_of(each) if "/" in each else each for each in words) - {"self", "more"}
            flows.append(Flow(traffic, peers_of(listed, is_cut="more" in words), is_list=True, is_own="self" in words))
        elif (remote := remote_of(rule.remote)) and rule._replace(remote=remote) in provisional:
            members.setdefault(traffic, set()).add(peer_of(remote))
        else:
            flows.append(Flow(traffic, peers_of(frozenset([remote and peer_of(remote)]))))
    for traffic, more in members.items():  # Each goes back into the list that it came from, if only one can be meant.
        lists = [each for each in flows if each.is_list and each.traffic == traffic and each.peers.open_from is None]
        if len(lists) == 1:
            flows[flows.index(lists[0])] = lists[0]._replace(peers=peers_of(lists[0].peers.listed | more))
        else:
            flows.append(Flow(traffic, peers_of(frozenset(more)), is_list=True))
    return tuple(flows)
