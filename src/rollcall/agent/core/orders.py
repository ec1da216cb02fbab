"""What an order may do to the machine as just scanned: the third guard (approval), and "creating never replaces"."""

import hashlib
from contextlib import suppress
from typing import get_args

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from rollcall.agent.core.rows import Identity, Rows, identity
from rollcall.model import builds
from rollcall.model.actions import once_stopped, subject
from rollcall.model.errors import BadInput, Refused, RollcallError
from rollcall.model.machine import AGAIN, UNSTARTED
from rollcall.model.made_up import all_as_reported
from rollcall.model.pending import Pending, of_order, of_step
from rollcall.model.protocol.agent import Order
from rollcall.model.signed import ON_DAEMONS, WAKE_WITHIN_S, Approval, Creating, Signed, verify
from rollcall.model.tables import COLUMNS, Row, Tables, make_row, row_fields, unpack_attributes

# Each action adds exactly one row of its first table.
_MAY_ADD = {"create": ("vms", "ports", "ips", "attachments"), "bind": ("ips",), "export": ("exports",)}


def is_creating(order: Order) -> bool:
    return order.action in get_args(Creating)


class Approvals:
    def __init__(self, host: str, boot: str, operator: Ed25519PublicKey, revocable: str = "") -> None:
        self._host, self._boot, self._operator = host, boot, operator
        # Never pruned: a clock that is set back would revive an expired one. They die with the boot nonce.
        self._used: set[tuple[str, int, str, str]] = set()
        self._stopped: dict[tuple[str, str], Tables] = {}  # By plan and VM: a duplicate as it was just before its stop.
        self.revocable = revocable  # The mark of the last hold's approval, while that may be taken back.
        self._revocable_s: float = WAKE_WITHIN_S
        self._has_acted_on_daemons = False

    def foresee(self, order: Order) -> list[Pending]:
        """What the order could set going, if it is sound. A create is noted later, once it has leave."""
        with suppress(RollcallError):  # `spend` or `check_creating` will say why.
            if is_creating(order):
                sound = Order(order.id, order.action, order.resource, to_add(order, self._host))
                return [] if order.action == "create" else of_order(sound)
            if order.approval and (step := verify(order.approval, Approval, self._operator)).boot == self._boot:
                return [] if _key(step) in self._used else of_step(step)
        return []

    def spend(self, order: Order, generation: int, rows: Rows, unix: float) -> Tables:
        """Use up the order's approval and return the rows to act on, or raise the reason why not."""
        if order.approval is None:
            raise Refused(f"{order.action} needs an operator's approval", code="not-approved")
        if order.action == "wake":
            return self._take_back(order.approval, generation, unix)
        approval = verify(order.approval, Approval, self._operator)
        for field, signed, actual in (
            ("host", approval.host, self._host),
            ("boot", approval.boot, self._boot),
            ("action", approval.action, order.action),
            ("resource", approval.resource, order.resource),
            ("generation", approval.generation, generation),
        ):
            if signed != actual:
                raise Refused(f"the approval is for {field} {signed}, not {actual}", code=f"wrong-{field}")
        if unix >= approval.expires_at:
            raise Refused("the approval has expired", code="approval-expired")
        if _key(approval) in self._used:
            raise Refused("the approval was used before", code="approval-used")
        _check_shape(approval.rows)
        # The target comes from the signed rows, so nothing unsigned can steer the action.
        seen = {table: sorted(found) for table, found in all_as_reported(approval.rows).items() if found}
        present = subject(approval.action, seen, rows.find)
        if present != seen and not self._has_only_stopped(approval, seen, present):
            raise Refused(f"{order.resource} is no longer as the operator saw it", code="changed-since-approval")
        self._used.add(_key(approval))
        if approval.action in ON_DAEMONS:
            self._has_acted_on_daemons = True
            self.revocable, self._revocable_s = _mark(order.approval) * (approval.action == "hold"), WAKE_WITHIN_S
        if approval.action == "stop" and approval.kept:
            self._stopped[approval.plan, approval.resource] = subject("delete", seen, rows.find)
        return present

    def forget_hold(self) -> None:
        """Keeps the last hold from being taken back, since something else has acted on the daemons."""
        self.revocable, self._has_acted_on_daemons = "", True

    def age(self, seconds: float) -> None:
        """Counts time in which a store could have taken the last hold back."""
        self._revocable_s -= seconds
        if self._revocable_s <= 0:
            self.forget_hold()

    def _take_back(self, approval: Signed, generation: int, unix: float) -> Tables:
        step = verify(approval, Approval, self._operator)
        is_ours = (step.action, step.host, step.generation) == ("hold", self._host, generation)
        # An earlier agent may have ended before it saved the mark, or have lost its files.
        is_inherited = step.boot != self._boot and not self._has_acted_on_daemons
        is_last = _mark(approval) == self.revocable or (is_inherited and unix < step.expires_at + WAKE_WITHIN_S)
        if not (is_ours and is_last):
            raise Refused("only the last hold can be taken back, once and within minutes", code="not-approved")
        self.forget_hold()
        return {}

    def _has_only_stopped(self, step: Approval, seen: Tables, present: Tables) -> bool:
        """It was as the operator saw it when this plan stopped it, and has gained nothing since."""
        before = self._stopped.get((step.plan, step.resource))
        if step.action != "delete" or not before or once_stopped(before) != seen:
            return False
        return present == once_stopped(present) and _identities(present) <= _identities(seen)


def _identities(tables: Tables) -> set[Identity]:
    return {identity(table, row) for table, found in tables.items() for row in found}


def _mark(approval: Signed) -> str:
    return hashlib.sha256(approval.payload).hexdigest()[:32]


def _key(step: Approval) -> tuple[str, int, str, str]:
    return step.plan, step.step, step.action, step.resource


def to_add(order: Order, host: str) -> Tables:
    """Raises if the order is not well formed."""
    wanted = {table: found for table, found in order.rows.items() if found}
    _check_shape(wanted)
    # Not every machine can see whether a volume may be shared, so the order may quote its row. It is not added.
    if order.action != "bind":
        wanted.pop("volumes", None)
    _check_own(order.action, wanted, host)
    return wanted


def check_creating(order: Order, host: str, rows: Rows) -> Tables:
    """Return the rows that are still to be added (none if all are there), or raise the reason why they may not be."""
    wanted, quoted = to_add(order, host), order.rows.get("volumes", [])
    missing = {table: [row for row in found if not rows.has_as_ordered(table, row)] for table, found in wanted.items()}
    if not any(missing.values()):
        return {}
    if order.action == "create" and order.again and _lacks_only_its_start(missing, rows):
        return {"vms": missing["vms"]}
    if order.action == "create":
        _check_create(wanted, rows, quoted)
    elif order.action == "bind":
        _check_bind(wanted["ips"][0], host, rows)
    else:
        _check_export(wanted["exports"][0], rows, quoted)
    return {table: found for table, found in missing.items() if found}


def _lacks_only_its_start(missing: Tables, rows: Rows) -> bool:
    if [table for table, found in missing.items() if found] != ["vms"]:
        return False
    return rows.has_as_ordered("vms", _with(missing["vms"][0], {"power": "stopped", UNSTARTED: "true"}))


def for_actuator(order: Order, given: Tables, rows: Rows) -> Tables:
    if order.build and order.action == "create":
        given = builds.attach(given, order.build)
    if order.action == "create":
        given = builds.mark_shared(given, [volume for volume, *_ in order.rows.get("volumes", ())])
    if not (order.again and order.action == "create"):
        return given
    (vm,) = given["vms"]
    return given | {"vms": [_with(vm, {AGAIN: "start" if rows.find("vms", 0, vm[0]) else "make"})]}


def _with(vm: Row, fields: dict[str, str]) -> Row:
    return make_row("vms", row_fields("vms", vm) | fields)


def _check_shape(tables: Tables) -> None:
    for table, found in tables.items():
        if table not in COLUMNS or any(len(row) != len(COLUMNS[table]) + 1 for row in found):
            raise BadInput(f"table {table[:40]!r} is unknown, or a row of it has the wrong width", code="bad-order")


def _check_own(action: str, wanted: Tables, host: str) -> None:
    allowed = _MAY_ADD[action]
    if len(wanted.get(allowed[0], ())) != 1 or not wanted.keys() <= set(allowed):
        raise BadInput(f"{action} adds one row of {allowed[0]}, and only to {', '.join(allowed)}", code="bad-order")
    for table, found in wanted.items():
        for row in found:
            fields = row_fields(table, row)
            if fields["host"] != host:
                raise Refused(f"a row of {table} is for host {fields['host']}", code="wrong-host")
            if make_row(table, fields) != row:
                raise BadInput(f"a row of {table} is not in its canonical spelling", code="bad-order")


def _check_create(wanted: Tables, rows: Rows, quoted: list[Row]) -> None:
    vm = wanted["vms"][0][0]
    ports, ips, attachments = (wanted.get(table, []) for table in ("ports", "ips", "attachments"))
    port_ids = {port[0] for port in ports}
    # Without this, a create could hang a port, address or volume on a live VM with no approval.
    if (
        any(port[2] != vm for port in ports)
        or any(ip[2] not in port_ids for ip in ips)
        or any(attachment[1] != vm for attachment in attachments)
        or len(port_ids) != len(ports)
        or len({ip[:2] for ip in ips}) != len(ips)
    ):
        raise BadInput(f"every row must belong to VM {vm}, and be listed once", code="bad-order")
    if rows.find("vms", 0, vm):
        raise Refused(f"VM {vm} exists", code="vm-exists")
    for port in ports:
        if rows.find("ports", 0, port[0]):
            raise Refused(f"port {port[0]} exists", code="port-exists")
    for ip in ips:
        _check_address(ip, rows)
    for volume, *_ in attachments:
        known = rows.find("volumes", 0, volume) or [row for row in quoted if row[0] == volume]
        if not _is_multiattach(known):
            _check_unattached(volume, rows)


def _check_bind(ip: Row, host: str, rows: Rows) -> None:
    subnet, _, port, *_ = ip
    if any(row[4] != host for row in rows.find("subnets", 0, subnet)):
        raise Refused(f"{host} is not the registrar of subnet {subnet}", code="not-registrar")
    if rows.find("ports", 0, port):
        raise Refused(f"port {port} is live here, and a bind may not change it", code="port-exists")
    _check_address(ip, rows)


def _check_address(ip: Row, rows: Rows) -> None:
    for other in rows.find("ips", 1, ip[1]):
        if other[0] == ip[0] and other != ip:
            holder = f"held by port {other[2]}" if other[2] else "reserved"
            raise Refused(f"{ip[1]} in subnet {ip[0]} is {holder}", code="address-taken")


def _check_export(export: Row, rows: Rows, quoted: list[Row]) -> None:
    volume = export[0]
    if not (known := rows.find("volumes", 0, volume)):
        raise Refused(f"volume {volume} is not on this host", code="no-volume")
    if all("multiattach" in unpack_attributes(row[-1]).get("unseen", "").split() for row in known):
        known = [row for row in quoted if row[0] == volume]
    if not _is_multiattach(known):
        if others := rows.find("exports", 0, volume):
            raise Refused(f"volume {volume} is exported to {others[0][2]}", code="volume-in-use")
        _check_unattached(volume, rows)


def _check_unattached(volume: str, rows: Rows) -> None:
    if others := rows.find("attachments", 0, volume):
        raise Refused(f"volume {volume} is attached to VM {others[0][1]}", code="volume-in-use")


def _is_multiattach(volumes: list[Row]) -> bool:
    return bool(volumes) and all(row[4] == "true" for row in volumes)
