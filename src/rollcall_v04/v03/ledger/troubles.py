"""Which resources are in conflict or on the move, going by the claims alone. Who is reachable plays no part here.

Trouble runs downwards: from a VM to its ports and attachments, from a port to its addresses, and from a volume with
a second attachment to those attachments.
"""

from collections import Counter
from typing import Literal, NamedTuple

from rollcall_v04.v03.ledger import first_rules
from rollcall_v04.v03.ledger.backup import Backup
from rollcall_v04.v03.ledger.claims import Claims
from rollcall_v04.v03.ledger.columns import PARENT_COLUMN
from rollcall_v04.v03.ledger.hashing import hash_text
from rollcall_v04.v03.ledger.moves import ended_as, in_flight, written_off
from rollcall_v04.v03.ledger.reported import JUDGED, Claim
from rollcall_v04.v03.ledger.state import State
from rollcall_v04.v03.ledger.topology import Topology
from rollcall_v04.v03.model.tables import Key, Row, row_key, unpack_attributes

# half-moving: one side of a migration with no other side in sight. It counts as moving while that side could be hidden.
Reason = Literal["", "conflict", "moving", "half-moving"]
Name = tuple[str, Key]  # Table and key.
PARENT_TABLE = {"ports": "vms", "attachments": "vms", "ips": "ports"}


class Trouble(NamedTuple):
    reason: Reason
    root: Name  # The resource that it stems from.
    sources: frozenset[int]  # Who reports it now.


def unseen_columns(row: Row) -> list[str]:
    """The columns that the row's source says it cannot see. The backup fills those in."""
    return unpack_attributes(row[-1]).get("unseen", "").split()


def is_multiattach(volume: Row, backup: list[Row]) -> bool:
    return (backup[0] if backup and "multiattach" in unseen_columns(volume) else volume)[4] == "true"


def _migration_pair(claims: list[Claim]) -> bool:
    """A definition that a finished migration left behind is a stopped copy like any other."""
    powers = {"stopped" if unpack_attributes(claim.row[-1]).get("leftover") else claim.row[6] for claim in claims}
    moving = any(power.startswith("migrating") for power in powers)
    return len(claims) == len(powers) == len({c.source.id for c in claims}) == 2 and moving and "stopped" not in powers


class Troubles:
    def __init__(self, state: State, topology: Topology, claims: Claims, backup: Backup) -> None:
        self._state, self._topology, self._claims, self._backup = state, topology, claims, backup
        self.found: dict[str, dict[Key, Trouble]] = {table: {} for table in JUDGED}
        self.roots: Counter[Reason] = Counter()
        self.unbound: dict[str, dict[str, int]] = {}  # subnet -> address that its registrar never held -> claimant
        self.shared_volumes: set[str] = set()  # With two attachments or more, so their kind matters.
        # Those with a migration in their history. What is reported of one may be a copy, which hides that it is moving.
        self.migrants: dict[str, set[Key]] = {}

    def refresh(self) -> None:
        if not self.migrants:
            self._find_migrants()
        self._claims.touch_unbound()
        touched = self._claims.touched
        for table, keys in self._claims.calmed.items():
            if keys:
                found, unbound = self.found[table], self.unbound if table == "ips" else {}
                touched[table].update(key for key in keys if key in found or key[-1] in unbound.get(key[0], ()))
                touched[table].update(keys & self.migrants[table])
                keys.clear()
        if not any(touched.values()):
            return
        for key in touched["vms"]:
            self._judge_vm(key)
        for key in touched["ports"]:
            self._judge_port(key)
        for key in touched["ips"]:
            self._judge_address(key)
        for key in touched["volumes"] | touched["attachments"]:
            self._judge_volume(key)
        for keys in touched.values():
            keys.clear()

    def _find_migrants(self) -> None:
        """No snapshot lists them."""
        for table in self._claims.calmed:
            left = [number for number, ending in self._claims.notes.endings[table].items() if ending.why == "migrated"]
            claims = self._claims.at(table, left)
            self.migrants[table] = {row_key(table, claim.row) for claim in claims}

    def _history(self, table: str, key: Key) -> list[Claim]:
        rows = self._claims.find(table, key)
        if ended_as(rows, "migrated"):
            self.migrants[table].add(key)
        return rows

    def backup_changed(self) -> None:
        """The backup says whether a volume on a silent storage node is multi-attach."""
        self._claims.touched["volumes"].update((volume,) for volume in self.shared_volumes)

    def keys(self) -> dict[str, list[Key]]:
        """Judging these again, after a restore, rebuilds all that is kept here."""
        keys = {table: [key[:1] if table == "attachments" else key for key in self.found[table]] for table in JUDGED}
        keys["ips"] += [(subnet, ip) for subnet, addresses in self.unbound.items() for ip in addresses]
        keys["volumes"] += [(volume,) for volume in self.shared_volumes]
        return keys

    def _judge_vm(self, key: Key) -> None:
        rows = self._history("vms", key)
        claims = [claim for claim in rows if not claim.ending]
        reason: Reason = ""
        if len(claims) > 1:
            reason = "moving" if _migration_pair(claims) else "conflict"
        elif claims and claims[0].row[6].startswith("migrating"):
            reason = "half-moving"
        elif not claims and self._in_flight("vms", rows, self._state.abandoned.get(key[0], 0)):
            reason = "moving"
        if self._record("vms", key, claims, (reason, ("vms", key))):
            self._pass_down("ports", key[0], reason)
            self._pass_down("attachments", key[0], reason)

    def _judge_port(self, key: Key) -> None:
        rows = self._history("ports", key)
        claims = [claim for claim in rows if not claim.ending]
        verdict = self._inherit("ports", key, rows, claims, clash=len({claim.row[2] for claim in claims}) > 1)
        if self._record("ports", key, claims, verdict):
            self._pass_down("ips", key[0], verdict[0])

    def _judge_address(self, key: Key) -> None:
        everything = self._history("ips", key)
        rows = [claim for claim in everything if claim.role == "claim"]
        claims = [claim for claim in rows if not claim.ending]
        bindings = [claim for claim in everything if claim.role == "binding"]
        ports = {claim.row[2] for claim in claims}
        named = ports | {binding.row[2] for binding in bindings if binding.row[2] and not binding.ending}
        clash = bool(claims) and len(named) > 1 and not all(claim.row[4] == "true" for claim in claims)
        verdict = self._inherit("ips", key, rows, claims, clash=clash)
        self._record("ips", key, [claim for claim in everything if not claim.ending], verdict)
        self._check_registrar(key, claims, bool(bindings))

    def _check_registrar(self, key: Key, claims: list[Claim], held: bool) -> None:
        subnet, address = key
        reported = self._topology.registrars.get(subnet)
        self._claims.await_registrar(claims, waiting=not held and not reported)
        if claims and reported and not held:
            self.unbound.setdefault(subnet, {})[address] = claims[0].source.id
        elif self.unbound.get(subnet, {}).pop(address, None) and not self.unbound[subnet]:
            del self.unbound[subnet]

    def _judge_volume(self, key: Key) -> None:
        claims = self._claims.current("volumes", key)
        rows = self._claims.find("attachments", key)
        attached = [claim for claim in rows if not claim.ending]
        root: Name | None = None
        if len(attached) > 1:
            self.shared_volumes.add(key[0])
            self._claims.watched["volumes"].add(hash_text(key[0]))
            listed = [] if self._state.backup_missing else self._backup.find("volumes", key)
            known = [claim.row for claim in claims] or listed
            shareable = all(unpack_attributes(claim.row[-1]).get("shareable") == "true" for claim in attached)
            if not shareable and not (known and all(is_multiattach(row, listed) for row in known)):
                root = self._second_attachment(key, attached)
        else:
            self.shared_volumes.discard(key[0])
            self._claims.watched["volumes"].discard(hash_text(key[0]))
        reason: Reason = "conflict" if root or len(claims) > 1 else ""
        self._record("volumes", key, claims, (reason, root or ("volumes", key)))
        by_vm: dict[str, list[Claim]] = {}
        for claim in rows:
            by_vm.setdefault(claim.row[1], []).append(claim)
        for vm, own in by_vm.items():
            current = [claim for claim in own if not claim.ending]
            verdict = self._inherit("attachments", (key[0], vm), own, current, clash=False)
            self._record("attachments", (key[0], vm), current, ("conflict", root) if root and current else verdict)

    def _second_attachment(self, key: Key, attached: list[Claim]) -> Name | None:
        """The root of the conflict, unless these are the two sides of one VM's migration."""
        vms = {claim.row[1] for claim in attached}
        if len(vms) == 1 and (trouble := self.found["vms"].get((*vms,))):
            return trouble.root if trouble.reason == "conflict" else None
        return "volumes", key

    def _inherit(
        self, table: str, key: Key, rows: list[Claim], claims: list[Claim], clash: bool
    ) -> tuple[Reason, Name]:
        """Judge a port, address or attachment by its own claims and by its parent."""
        column, own = PARENT_COLUMN[table], (table, key)
        if clash:
            return "conflict", own
        if claims:
            parents = {claim.row[column] for claim in claims}
            inherited = self._of_parents(table, claims)
            return inherited[0] if inherited else ("conflict" if len(claims) > len(parents) else "", own)
        abandoned = self._state.abandoned_ports.get(key[0], 0) if table == "ports" else 0
        migrated = self._in_flight(table, rows, abandoned)
        inherited = self._of_parents(table, migrated + ([] if self._state.first_rules else written_off(table, rows)))
        if moving := [verdict for verdict in inherited if verdict[0] != "conflict"]:
            return moving[0]
        # It left with a parent that has since arrived or ended without it; or it has none, and travels alone.
        return "" if all(claim.row[column] for claim in migrated) else "moving", own

    def _in_flight(self, table: str, rows: list[Claim], abandoned: int) -> list[Claim]:
        if self._state.first_rules:
            moving = first_rules.in_flight(rows, abandoned, self._state.first_release)
            return ended_as(rows, "migrated") if moving else []
        return in_flight(self._claims, table, rows, abandoned)

    def _of_parents(self, table: str, claims: list[Claim]) -> list[tuple[Reason, Name]]:
        found, column = self.found[PARENT_TABLE[table]], PARENT_COLUMN[table]
        return sorted(trouble[:2] for claim in claims if (trouble := found.get((claim.row[column],))))

    def _record(self, table: str, key: Key, claims: list[Claim], verdict: tuple[Reason, Name]) -> bool:
        """Returns whether the verdict changed."""
        old = self.found[table].pop(key, None)
        if old and old.root == (table, key):
            self.roots[old.reason] -= 1
        if verdict[0]:
            self.found[table][key] = Trouble(*verdict, frozenset(claim.source.id for claim in claims))
            self.roots[verdict[0]] += verdict[1] == (table, key)
        return (old[:2] if old else None) != (verdict if verdict[0] else None)

    def _pass_down(self, table: str, parent: str, reason: Reason) -> None:
        watched = self._claims.watched[table]
        (watched.add if reason else watched.discard)(hash_text(parent))
        for child in self._claims.children_of(table, parent):
            self._claims.touch(table, child.row)
