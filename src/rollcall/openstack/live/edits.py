"""Which of neutron's and cinder's records a customer has edited during the hand-back.

Neither keeps a list of requests, and their daemons touch each record's time and revision as they start. So this
compares checksums of the columns that only a request changes. A record that was wrong from the start is not edited.
"""

import hashlib
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from rollcall.openstack.live.databases import LiveDatabases, among

Family = Literal["port", "rules", "address", "member", "network", "mentions", "routers", "use", "volume"]


class _Part(NamedTuple):
    """Rows that count towards a checksum."""

    key: str  # An indexed column.
    content: str
    source: str
    within: str = "''"  # For an address, its network.


# neutron's agents make and remove these themselves.
_OF_CUSTOMERS = (
    "p.device_owner NOT IN ('network:dhcp', 'network:distributed', 'network:floatingip_agent_gateway', "
    "'network:router_ha_interface')"
)
_ALLOCATED = f"ipallocations a JOIN ports p ON p.id = a.port_id AND {_OF_CUSTOMERS}"
_GROUPS = "JOIN securitygroupportbindings b ON b.port_id = a.port_id"
_OF_ROUTERS = "ipallocations a JOIN routerports r ON r.port_id = a.port_id"
_RULES = "(SELECT SUM(CRC32(r.id)) FROM securitygrouprules r WHERE r.security_group_id = b.security_group_id)"
_ADDRESS_GROUPS = (
    "securitygroupportbindings b JOIN securitygrouprules r ON r.security_group_id = b.security_group_id"
    " JOIN address_associations g ON g.address_group_id = r.remote_address_group_id"
)
_POLICY = "q.policy_id, " + ", ".join(
    f"(SELECT SUM(CRC32(r.id)) FROM qos_{kind}_rules r WHERE r.qos_policy_id = q.policy_id)"
    for kind in ("bandwidth_limit", "minimum_bandwidth", "dscp_marking")
)
_PAIRS = (
    "allowedaddresspairs a JOIN ports p ON p.id = a.port_id"
    " LEFT JOIN ipallocations h ON h.ip_address = a.ip_address AND h.network_id = p.network_id"
)
_ROUTERS_PORTS = "routerports r JOIN ports p ON p.id = r.port_id"
_USERS = (
    "SELECT 1 FROM ipallocations a JOIN ports p ON p.id = a.port_id"
    " WHERE a.subnet_id = s.id AND p.device_owner NOT LIKE 'network:%'"
)
_IS_GONE = "(deleted OR status IN ('deleting', 'deleted', 'error_deleting'))"
_PARTS: dict[Family, list[_Part]] = {
    "port": [
        _Part("p.id", "mac_address, admin_state_up, device_id", f"(SELECT * FROM ports p WHERE {_OF_CUSTOMERS}) p"),
        _Part("a.port_id", "a.ip_address", _ALLOCATED),
        _Part("port_id", "mac_address, ip_address", "allowedaddresspairs"),
        _Part("port_id", "port_security_enabled", "portsecuritybindings"),
        _Part("q.port_id", _POLICY, "qos_port_policy_bindings q"),
        _Part("t.port_id", "t.id, s.port_id", "trunks t LEFT JOIN subports s ON s.trunk_id = t.id"),
        _Part("port_id", "trunk_id, segmentation_id", "subports"),
    ],
    "rules": [
        _Part("b.port_id", f"b.security_group_id, {_RULES}", "securitygroupportbindings b"),
        _Part("b.port_id", "g.address", _ADDRESS_GROUPS),
        _Part("port_id", "port_security_enabled", "portsecuritybindings"),
    ],
    "address": [
        _Part("a.ip_address", "p.id, p.mac_address, p.admin_state_up", _ALLOCATED, "a.network_id"),
        _Part("a.ip_address", "p.id", "allowedaddresspairs a JOIN ports p ON p.id = a.port_id", "p.network_id"),
        _Part("floating_ip_address", "fixed_port_id, fixed_ip_address", "floatingips", "floating_network_id"),
        _Part(
            "a.ip_address",
            "f.id, f.fixed_ip_address",
            f"{_OF_ROUTERS} JOIN floatingips f ON f.router_id = r.router_id",
            "a.network_id",
        ),
        _Part(
            "a.ip_address",
            "t.destination, t.nexthop",
            f"{_OF_ROUTERS} JOIN routerroutes t ON t.router_id = r.router_id",
            "a.network_id",
        ),
    ],
    "member": [
        _Part("a.ip_address", "a.port_id, b.security_group_id", f"{table} a {_GROUPS}")
        for table in ("ipallocations", "allowedaddresspairs")
    ],
    "network": [
        _Part("id", "mtu, admin_state_up", "networks"),
        _Part("network_id", "id, cidr, gateway_ip, enable_dhcp", "subnets"),
        _Part("s.network_id", "d.address", "subnets s JOIN dnsnameservers d ON d.subnet_id = s.id"),
        _Part("s.network_id", "t.destination, t.nexthop", "subnets s JOIN subnetroutes t ON t.subnet_id = s.id"),
        _Part("q.network_id", _POLICY, "qos_network_policy_bindings q"),
    ],
    # Whatever names a network's address that no port need have.
    "mentions": [
        _Part("p.network_id", "a.port_id, a.ip_address, h.port_id", _PAIRS),
        _Part("p.network_id", "o.port_id, o.opt_value", "extradhcpopts o JOIN ports p ON p.id = o.port_id"),
        _Part(
            "p.network_id",
            "t.destination, t.nexthop",
            f"{_ROUTERS_PORTS} JOIN routerroutes t ON t.router_id = r.router_id",
        ),
        _Part(
            "p.network_id",
            "f.id, f.internal_ip_address",
            "portforwardings f JOIN ports p ON p.id = f.internal_neutron_port_id",
        ),
    ],
    "routers": [_Part("p.network_id", "p.id", _ROUTERS_PORTS)],
    "use": [_Part("s.network_id", "s.id", f"(SELECT * FROM subnets s WHERE EXISTS ({_USERS})) s")],
    "volume": [
        _Part("id", f"size, {_IS_GONE}, status = 'extending', multiattach", "volumes"),
        _Part("volume_id", f"id, {_IS_GONE}", "snapshots"),
    ],
}


class _Checksums:
    """By 60 bits of each name's hash, since a large cloud has millions of addresses."""

    def __init__(self, pairs: NDArray[np.int64]) -> None:
        pairs = pairs[np.argsort(pairs[:, 0])]
        self._hashes, self._sums = pairs[:, 0].copy(), np.concatenate([[0], np.cumsum(pairs[:, 1])])

    def of(self, name: tuple[str, str]) -> int:
        """Returns the sum of its rows' checksums."""
        hashed = int(hashlib.md5(" ".join(name).encode(), usedforsecurity=False).hexdigest()[:15], 16)
        first, last = np.searchsorted(self._hashes, [hashed, hashed + 1])
        return int(self._sums[last] - self._sums[first])


class Edits:
    def __init__(self, databases: LiveDatabases) -> None:
        self._databases = databases
        with ThreadPoolExecutor(len(_PARTS)) as pool:
            self._before = dict(zip(_PARTS, pool.map(self._checksums, _PARTS), strict=True))
        self._edited: dict[Family, set[tuple[str, str]]] = {family: set() for family in _PARTS}

    def among(self, family: Family, names: Collection[tuple[str, str]]) -> set[tuple[str, str]]:
        """Returns the edited ones of these, each a network or nothing, and a key. One that is put back stays edited."""
        if due := set(names) - self._edited[family]:
            before, now = self._before[family], self._checksums(family, {key for _, key in due})
            self._edited[family] |= {name for name in due if before.of(name) != now.of(name)}
        return self._edited[family].intersection(names)

    def _checksums(self, family: Family, keys: Collection[str] | None = None) -> _Checksums:
        query = " UNION ALL ".join(
            f"SELECT CONV(LEFT(MD5(CONCAT({each.within}, ' ', {each.key})), 15), 16, 10),"
            f" CRC32(CONCAT_WS(' ', {each.content}))"
            f" FROM {each.source} WHERE {'TRUE' if keys is None else among(each.key, keys)}"
            for each in _PARTS[family]
        )
        return _Checksums(self._databases.numbers("cinder" if family == "volume" else "neutron", query).reshape(-1, 2))
