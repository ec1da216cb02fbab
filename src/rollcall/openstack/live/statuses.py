"""Gives ports the statuses that neutron would have given them, had it heard OVN. See journal/parking-neutron.md."""

from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple

from rollcall.database.mysql import sql
from rollcall.model.errors import Unavailable
from rollcall.model.views import PortStates
from rollcall.openstack.live.databases import LiveDatabases, among

_OF_ROUTERS = ("network:router_interface", "network:router_interface_distributed", "network:router_ha_interface")
_BLOCKS = "SELECT 1 FROM provisioningblocks k WHERE k.standard_attr_id = p.standard_attr_id AND k.entity"
_IS_BOUND = (
    "EXISTS (SELECT 1 FROM ml2_port_bindings b WHERE b.port_id = p.id AND b.status = 'ACTIVE'"
    " AND b.vif_type NOT IN ('unbound', 'binding_failed'))"
)
# As in neutron's `set_port_status_up`.
_MAY_BE_ACTIVE = f"({among('p.device_owner', _OF_ROUTERS)} OR {_IS_BOUND} AND NOT EXISTS ({_BLOCKS} <> 'L2'))"
_PORTS = "ports p JOIN standardattributes a ON a.id = p.standard_attr_id"
_PER_STATEMENT = 500


class _Lag(NamedTuple):
    port: str
    revision: str  # Of its record. neutron raises that at each change.
    wanted: str


class Statuses:
    def __init__(
        self, databases: LiveDatabases, read_ovn: Callable[[], PortStates], advise: Callable[[str], None]
    ) -> None:
        """`advise` gets commands, one for each floating IP whose port came up while neutron did not hear it."""
        self._databases, self._read_ovn, self._advise = databases, read_ovn, advise
        self._before: set[_Lag] = set()

    def correct(self) -> int:
        """Corrects those that lagged at the last call too, and returns how many. neutron is at work on the others."""
        lagging = self._lagging()
        lasting, self._before = sorted(lagging & self._before), lagging
        for at in range(0, len(lasting), _PER_STATEMENT):
            self._write(lasting[at : at + _PER_STATEMENT])
        return len(lasting)

    def _lagging(self) -> set[_Lag]:
        states = self._read_ovn()
        if not (states.up or states.down):
            raise Unavailable("no agent that reads OVN is in reach")
        up, down, found = set(states.up), set(states.down), set()
        columns = "p.id", "a.revision_number", "p.status", "p.admin_state_up", _MAY_BE_ACTIVE
        for port, revision, status, is_enabled, may_be_active in self._databases.select("neutron", columns, _PORTS):
            if port in down or (port in up and is_enabled == "0"):
                wanted = "DOWN"
            else:
                wanted = "ACTIVE" if port in up and may_be_active == "1" else status
            if wanted != status:
                found.add(_Lag(port, revision, wanted))
        return found

    def _write(self, lags: list[_Lag]) -> None:
        """The revisions stay. A higher one would have neutron write the port into OVN, and pass for a request."""
        tests = defaultdict(list)
        for port, revision, wanted in lags:
            tests[wanted].append(f"p.id = {sql.literal(port)} AND a.revision_number = {int(revision)}")
        script = [
            f"UPDATE {_PORTS} SET p.status = '{wanted}' WHERE {' OR '.join(each)};" for wanted, each in tests.items()
        ]
        risen = among("p.id", [each.port for each in lags]) + " AND p.status = 'ACTIVE'"
        script.append(
            "DELETE k FROM provisioningblocks k JOIN ports p ON p.standard_attr_id = k.standard_attr_id"
            f" WHERE k.entity = 'L2' AND {risen};"
        )
        for name in map(sql.name, self._databases.of("neutron")):
            self._databases.server.execute([*sql.SESSION, f"USE {name};\n", "BEGIN;", *script, "COMMIT;"], "a status")
        floating = f"floatingips f JOIN ports p ON p.id = f.fixed_port_id WHERE {risen}"
        if found := self._databases.select("neutron", ["f.floating_ip_address", "p.id"], floating):
            self._advise("".join(f"openstack floating ip set --port {port} {address}\n" for address, port in found))
