"""Which resources are in conflict or on the move, going by the claims alone. Who is reachable plays no part here.

Trouble runs downwards: from a VM to its ports and attachments, from a port to its addresses, and from a volume with
a second attachment to those attachments. These are the rules. `judging` says when each key is put to them.
"""

from collections import Counter
from collections.abc import Iterable
from itertools import chain, compress, groupby
from operator import itemgetter

import numpy as np

from rollcall.model.made_up import has_true_port
from rollcall.model.rows import AttachmentRow, IpRow, VmRow
from rollcall.model.tables import COLUMNS, Key, Row, unpack_attributes
from rollcall.replica.columns.column import Hashes, Numbers
from rollcall.replica.columns.hashing import among, hash_keys, hash_texts
from rollcall.replica.columns.shelves import INDEXED, PARENT_COLUMN
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.backup.rows import Backup
from rollcall.replica.facts.fleet.topology import Topology
from rollcall.replica.facts.rows import cards
from rollcall.replica.facts.rows.chains import Flags
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.facts.state import State
from rollcall.replica.rules.addresses.spaces import Spaces
from rollcall.replica.rules.conflicts import latest, volume_kinds
from rollcall.replica.rules.conflicts.found import Conflicts, Found, Reason
from rollcall.replica.rules.conflicts.found import Name as Name
from rollcall.replica.rules.conflicts.found import Trouble as Trouble
from rollcall.replica.rules.moves.departures import Leaving, Travels, went_along

Place = tuple[str, int | str]  # A kind of scope, with a source in it or with the subnet.
PARENT_TABLE = {"ports": "vms", "attachments": "vms", "ips": "ports"}
_FAINT = ("", "half-moving", "overtaken")  # With these a thing may read live, so any other reason goes first.


def places(table: str, key: Key, trouble: Trouble) -> list[Place]:
    """Returns the scopes that hold this resource."""
    found: list[Place] = [("rack", source) for source in trouble.sources]
    if table == "volumes":
        found += [("storage", source) for source in trouble.sources]
    return [*found, ("subnet", key[0])] if table == "ips" else found


def hides_sharing(address: Row) -> bool:
    """Returns whether the address's source cannot see if it is shared."""
    return "unseen" in address[-1] and "shared" in blanks.unseen(address)


def hiding_sharing(columns: Columns, addresses: Numbers) -> Flags:
    """Returns `hides_sharing` for each of these rows."""
    texts, places = columns.values("ips", len(COLUMNS["ips"]), addresses)
    return np.array([hides_sharing((text,)) for text in texts], np.bool_)[places]


def rows_for_holder(address: IpRow, backup: list[IpRow]) -> list[IpRow]:
    """Returns the backup's rows that speak for this holder of an address.

    They are those of its own port, or else those that call the address shared and name no port.

    Earlier agents do not ask for that with `sharers`, so their reports in a log mean what they did.
    """
    own = [row for row in backup if row.port == address.port]
    if own or "sharers" not in blanks.unseen(address):
        return own
    return [row for row in backup if not row[2] and row[4] == "true"]


def is_shared(address: IpRow, backup: list[IpRow]) -> bool:
    """Returns whether this holder may share the address with others.

    If its source cannot see that, the backup must say so.
    """
    listed = rows_for_holder(address, backup) if hides_sharing(address) else []
    return all(row.shared == "true" for row in listed or [address])


def is_leftover(attributes: str) -> bool:
    return "leftover" in attributes and bool(unpack_attributes(attributes).get("leftover"))


def power_of(copy: Claim[VmRow]) -> str:
    """Returns the power state of this copy of a VM.

    A definition that a finished migration left behind is a stopped copy like any other.
    """
    return "stopped" if is_leftover(copy.row.attributes) else copy.row.power


def _migration_pair(claims: list[Claim[VmRow]]) -> bool:
    powers = set(map(power_of, claims))
    moving = any(power.startswith("migrating") for power in powers)
    return len(claims) == len(powers) == len({c.source.id for c in claims}) == 2 and moving and "stopped" not in powers


def _tally(columns: list[np.ndarray]) -> Iterable[tuple[int, int]]:
    numbers, counts = np.unique(np.concatenate(columns), return_counts=True)
    return zip(numbers.tolist(), counts.tolist(), strict=True)


def _add(counts: dict[Place, int], place: Place, change: int) -> None:
    if count := counts.pop(place, 0) + change:
        counts[place] = count


class Troubles:
    def __init__(self, state: State, topology: Topology, claims: Claims, backup: Backup, spaces: Spaces) -> None:
        self._spaces = spaces
        self._state, self._topology, self._claims, self._backup = state, topology, claims, backup
        self.found = {table: Found(claims, table) for table in JUDGED}
        # By hash: each VM, port, address and volume of which anything is kept here under its name.
        self.named: dict[str, dict[int, Key]] = {table: {} for table in JUDGED}
        self.roots: Counter[Reason] = Counter()
        # How many lie in each place: those that always count, and the lone sides of migrations.
        self.spread: tuple[dict[Place, int], dict[Place, int]] = {}, {}
        self.unbound: dict[str, dict[str, int]] = {}  # subnet -> address that its registrar never held -> claimant
        self.shared_volumes: set[str] = set()  # With two attachments or more, so their kind matters.
        self._troubled_users: dict[Key, list[str]] = {}  # By volume: the VMs of its attachments in `found`.
        self.shared_addresses: dict[Key, frozenset[int]] = {}  # With the sources that claim each, if several do.
        self.shared_on_record: set[Key] = set()  # Addresses of several ports, which only the backup can call shared.
        # Travellers in the air, and the ports that left with one, each with that traveller. They may be live.
        self.flying: dict[str, dict[Key, Name]] = {"vms": {}, "ports": {}}
        # What has a row under one of those. A copy's claim hides that it is moving, until that ends.
        self.carried: dict[str, set[Key]] = {table: set() for table in PARENT_TABLE}
        self.awaited: dict[int, dict[Name, int]] = {}  # By source: its overtaken rows, and the call that each needs.
        self.changed: dict[str, set[str]] = {table: set() for table in PARENT_TABLE}  # Parents whose rows are due.
        self.rows_read = 0  # It measures the work.

    def calls(self) -> dict[str, int]:
        """Returns the hosts that have to answer a call after these indexes."""
        return {self._state.fleet.sources[n].host: max(self.awaited[n].values()) for n in sorted(self.awaited)}

    def keys(self) -> dict[str, list[Key]]:
        """Returns the keys whose judging, after a restore, rebuilds all that is kept here by name."""
        keys = {table: [key[: len(INDEXED[table])] for key in self.found[table].named] for table in JUDGED}
        keys["ips"] += [(subnet, ip) for subnet, addresses in self.unbound.items() for ip in addresses]
        keys["ips"] += [*self.shared_addresses, *sorted(self.shared_on_record)]
        keys["volumes"] += [(volume,) for volume in self.shared_volumes]
        for table, more in (*self.flying.items(), *self.carried.items()):
            keys[table] += [key[:1] if table == "attachments" else key for key in sorted(more)]
        return keys

    def rows(self) -> dict[str, Numbers]:
        """Returns the rows whose keys' judging rebuilds the rest, which is kept in columns."""
        return {table: found.rows(found.in_columns().keys) for table, found in self.found.items() if found.has_columns}

    def judge(self, table: str, keys: list[Key]) -> None:
        """Records the trouble of one key, or of several ports or addresses whose rows are alike in all that matters.

        Their parents must have been judged. Attachments are judged with their volume.
        """
        for key in keys if self.found[table].has_columns else ():
            if trouble := self.found[table].take(key):
                self.found[table].named[key] = trouble
        if table == "ips":
            self._judge_addresses(keys)
        elif table == "ports":
            self._judge_ports(keys)
        else:
            (self._judge_vm if table == "vms" else self._judge_volume)(*keys)
        self._name(table, set(zip(self._claims.names.all(keys[0][0]))) if table == "volumes" else set(keys))

    def _name(self, table: str, keys: set[Key]) -> None:
        named, kept = self.named[table], self.found[table].named.keys() & keys | self.otherwise_noted(table, keys)
        if table == "volumes":
            kept |= self._troubled_users.keys() & keys
        for key in keys - kept if named else ():
            named.pop(hash_texts(key), None)
        for key in kept:
            named[hash_texts(key)] = key

    def named_among(self, table: str, keys: Hashes) -> Numbers:
        """Returns the places of those of these keys that are kept by name."""
        if len(named := self.named[table]) < len(keys):
            return among(keys, named.keys())
        return np.flatnonzero(np.fromiter(map(named.__contains__, keys.tolist()), np.bool_, len(keys)))

    def record_all(self, table: str, verdicts: Conflicts) -> Conflicts:
        """Records these verdicts on keys that are not named, and returns those that have changed."""
        old, new = self.found[table].put(verdicts)
        for change, some in ((-1, old), (1, new.only(new.root_tables > 0))):
            if len(some.keys):
                self.roots["conflict"] += change * int(np.count_nonzero(some.root_tables == JUDGED.index(table) + 1))
                spread: list[tuple[Place, int]] = [(("rack", n), many) for n, many in _tally(some.sources) if n]
                if table == "ips":
                    spread += [(("subnet", self._claims.subnet_names[n]), many) for n, many in _tally([some.subnets])]
                for place, many in spread:
                    _add(self.spread[False], place, change * many)
        return new

    def noted(self, table: str, keys: set[Key]) -> set[Key]:
        """Returns those of these VMs, ports or addresses of which anything is kept here."""
        noted = (found := self.found[table]).named.keys() & keys | self.otherwise_noted(table, keys)
        if found.has_columns:
            noted.update(compress(keys, found.roots_of(hash_keys(list(keys)))[0].tolist()))
        return noted

    def otherwise_noted(self, table: str, keys: set[Key]) -> set[Key]:
        """Returns the keys of which more is kept than their own trouble, or that of a volume's only attachment."""
        if table == "volumes":
            return {key for key in keys if key[0] in self.shared_volumes}
        noted = self.flying.get(table, {}).keys() & keys
        if table == "ips" and (unbound := self.unbound):
            noted.update(key for key in keys if key[0] in unbound and key[1] in unbound[key[0]])
        if table == "ips":
            noted |= self.shared_addresses.keys() & keys | self.shared_on_record & keys
        return noted | keys & self.carried.get(table, set())

    def _find(self, table: str, key: Key) -> list[Claim]:
        rows = self._claims.find(table, key)
        self.rows_read += len(rows) + 1
        return rows

    def _in_the_air(self, table: str, key: Key, rows: list[Claim]) -> list[Leaving]:
        return Travels(self._state, self._claims, table, key[0], rows).in_the_air()

    def _judge_vm(self, key: Key) -> None:
        rows = self._find("vms", key)
        claims = [claim for claim in rows if not claim.ending]
        flying = self._in_the_air("vms", key, rows)
        reason: Reason = ""
        if len(claims) > 1:
            reason = "moving" if _migration_pair(claims) else "conflict"
        elif not claims:
            reason = "moving" if flying else ""
        elif self._is_overtaken("vms", [key], rows):
            reason = "overtaken"
        elif claims[0].row.power.startswith("migrating"):
            reason = "half-moving"
        changed = self._note_flight("vms", key, ("vms", key) if flying else None)
        if self._record("vms", [key], claims, (reason, ("vms", key))) or changed:
            self._pass_down("ports", key[0], bool(reason or flying))
            self._pass_down("attachments", key[0], bool(reason or flying))

    def _judge_ports(self, keys: list[Key]) -> None:
        rows = self._find("ports", key := keys[0])
        claims = [claim for claim in rows if not claim.ending]
        alone = self._in_the_air("ports", key, rows)
        flight = ("ports", key) if alone else self._flight("ports", rows)
        changed = sum(self._note_flight("ports", each, flight) for each in keys)
        verdict = self._inherit("ports", keys, rows, claims, clash=len({claim.row.vm for claim in claims}) > 1)
        if alone and not claims:
            verdict = "moving", ("ports", key)
        if self._record("ports", keys, claims, verdict) or changed:
            for (port,) in keys:
                self._pass_down("ips", port, bool(verdict[0] or flight))

    def _note_flight(self, table: str, key: Key, traveller: Name | None) -> bool:
        """Returns whether what belongs to it must be judged again."""
        before = self.flying[table].pop(key, None)
        if traveller:
            self.flying[table][key] = traveller
        if (table, key) in (before, traveller):  # It may be held before it has any row.
            self._claims.watched_keys.switch(table, key[0], traveller == (table, key))
        return bool(before or traveller)

    def _flight(self, table: str, rows: list[Claim]) -> Name | None:
        """The traveller in the air that this port, address or attachment left with."""
        flying, column = self.flying[PARENT_TABLE[table]], PARENT_COLUMN[table]

        def departures(claim: Claim) -> list[Leaving]:
            kind, key = flying.get((claim.row[column],), ("", ()))
            return self._in_the_air(kind, key, self._find(kind, key)) if kind else []

        parents = {(claim.row[column],) for claim in went_along(rows, departures)} if flying else ()
        return min((flying[parent] for parent in parents if parent in flying), default=None)

    def _between_hosts(self, table: str, rows: list[Claim]) -> Name | None:
        """A traveller that had one of these ended rows until it left, and has settled on no host since."""
        flying, column = self.flying[PARENT_TABLE[table]], PARENT_COLUMN[table]
        for claim in went_along([claim for claim in rows if (claim.row[column],) in flying]):
            kind, key = traveller = flying[claim.row[column],]
            if claim.ending and (trouble := self.found[kind].get(key)) and trouble.reason.endswith("moving"):
                left = self._in_the_air(kind, key, self._find(kind, key))
                if any(each.host == claim.source.host and each.after <= claim.ending.log_index for each in left):
                    return traveller
        return None

    def _is_overtaken(self, table: str, keys: list[Key], rows: list[Claim]) -> bool:
        stale = latest.overtaken(self._claims, table, rows) if len(rows) > 1 else []
        for claim, index in stale:
            self.awaited.setdefault(claim.source.id, {}).update(((table, key), index) for key in keys)
        return bool(stale)

    def _judge_addresses(self, keys: list[Key]) -> None:
        everything = self._find("ips", key := keys[0])
        rows = [claim for claim in everything if claim.role == "claim"]
        claims = [claim for claim in rows if not claim.ending]
        bindings = [claim for claim in everything if claim.role == "binding"]
        ports = {claim.row.port for claim in claims}
        bound = {binding.row.port for binding in bindings if binding.row.port and not binding.ending}
        if claims and not any(has_true_port(claim.row) for claim in claims):  # A port that nobody reports may be it.
            bound = {port for port in bound if self._claims.current("ports", (port,))}
        several = len(ports | bound) > 1 or bool(cards.strange(self._claims, everything))
        listed = self._listed_holders(key, everything)
        shared = all(is_shared(claim.row, listed) for claim in claims)
        clash = several and not shared
        held = [claim for claim in everything if claim.role == "witness" and claim.ending]
        verdict = self._inherit("ips", keys, rows if claims else rows + held, claims, clash=clash)
        if any(claim.role == "witness" and (claim.row.port,) in self.flying["ports"] for claim in everything):
            self.carried["ips"].update(keys)  # Or the end of that row would not be judged.
        if claims and verdict[0] in _FAINT:
            others = [c for c in rows if c.row.port not in ports and not (shared and is_shared(c.row, listed))]
            verdict = ("moving", traveller) if (traveller := self._between_hosts("ips", others)) else verdict
        if root := self._spaces.clash(key, claims):
            verdict = "conflict", ("ips", root)
        self._record("ips", keys, [claim for claim in everything if not claim.ending], verdict)
        self._note_unbound(keys, claims, everything)
        if len(sources := frozenset(claim.source.id for claim in claims)) > 1 and len(ports) > 1:
            self.shared_addresses.update(dict.fromkeys(keys, sources))
        elif self.shared_addresses:
            for each in keys:
                self.shared_addresses.pop(each, None)

    def _listed_holders(self, key: Key, rows: list[Claim[IpRow]]) -> list[IpRow]:
        """The backup's rows for an address, if they matter."""
        if len({claim.row.port for claim in rows}) > 1 and any(hides_sharing(claim.row) for claim in rows):
            self.shared_on_record.add(key)
            return [] if self._state.backup.missing else self._backup.find("ips", key)
        self.shared_on_record.discard(key)
        return []

    def check_registrar(self, key: Key) -> None:
        """Notes whether the address is unbound. That is the one part of judging it that does not depend on its port."""
        rows = self._find("ips", key)
        claims = [claim for claim in rows if claim.role == "claim" and not claim.ending]
        self._note_unbound([key], claims, rows)
        self._name("ips", {key})

    def _note_unbound(self, keys: list[Key], claims: list[Claim[IpRow]], rows: list[Claim[IpRow]]) -> None:
        subnet, addresses = keys[0][0], map(itemgetter(1), keys)
        reported = self._topology.registrars.get(subnet, ())
        held = any(row.role == "binding" or (row.role == "claim" and row.source.id in reported) for row in rows)
        self._claims.await_registrar(claims, waiting=not held and not reported)
        if claims and reported and not held and not self._are_omitted(claims, reported):
            self.unbound.setdefault(subnet, {}).update(dict.fromkeys(addresses, claims[0].source.id))
        elif unbound := self.unbound.get(subnet):
            for address in addresses:
                unbound.pop(address, None)
            if not unbound:
                del self.unbound[subnet]

    def _are_omitted(self, claims: list[Claim[IpRow]], registrars: Iterable[int]) -> bool:
        """Whether they are a DHCP server's own, which its registrar says that it never lists."""
        omitting = self._topology.omitting["service-ports"]
        if not all(self._topology.host_of[source].name in omitting for source in registrars):
            return False
        ports = [self._claims.current("ports", (claim.row.port,)) for claim in claims]
        return all(ports) and all(
            not port.row.vm and unpack_attributes(port.row.attributes).get("owner") == "dhcp" for port in chain(*ports)
        )

    def _judge_volume(self, key: Key) -> None:
        for name in zip(self._claims.names.all(key[0])):
            if old := self.found["attachments"].take(name):
                self._count("attachments", [name], old, -1)
        if (volume := self._claims.names.own("volumes", key)) != key:  # It is only a backend's id for that one.
            self.shared_volumes.discard(key[0])
            self._record("volumes", [key], [], ("", ("volumes", key)))
            named = {claim.row.vm for claim in self._claims.find("attachments", key)}
            for vm in named.union(self._troubled_users.pop(key, ())):
                self._record("attachments", [(*key, vm)], [], ("", ("volumes", key)))
            key = volume
        claims = self._claims.current("volumes", key)
        rows = self._find("attachments", key)
        attached = [claim for claim in rows if not claim.ending]
        users = {claim.row.vm for claim in attached}
        away = self._between_hosts("attachments", [row for row in rows if row.row.vm not in users]) if users else None
        doubled: tuple[Reason, Name] | None = None
        if len(attached) > 1 or away:
            self.shared_volumes.add(key[0])
            self._claims.watched_keys.switch("volumes", key[0], True)
            listed = [] if self._state.backup.missing else self._backup.find("volumes", key)
            word = self._state.operator.volume_kinds.get(key[0])
            served, disks = [claim.row for claim in claims], [claim.row for claim in attached]
            kind = volume_kinds.kind(served, disks, listed, word)
            may_be_shared = kind == "multi" or (
                kind == "unknown"
                and volume_kinds.is_listed_as_multi(listed)
                and users <= volume_kinds.listed_users(self._backup.find("attachments", key))
            )
            if not (may_be_shared or volume_kinds.disks_may_share(served, disks)):
                root = self._second_attachment(key, attached) if len(attached) > 1 else None
                doubled = ("conflict", root) if root else ("moving", away) if away else None
        else:
            self.shared_volumes.discard(key[0])
            self._claims.watched_keys.switch("volumes", key[0], False)
        reason, root = doubled or ("", ("volumes", key))
        if len(claims) > 1 and reason != "conflict":
            reason, root = "conflict", ("volumes", key)
        elif not reason and claims and self._is_overtaken("volumes", [key], self._find("volumes", key)):
            reason = "overtaken"
        self._record("volumes", [key], claims, (reason, root))
        # History may have dropped every row of an attachment since it was last judged.
        by_vm: dict[str, list[Claim]] = {vm: [] for vm in self._troubled_users.pop(key, ())}
        for claim in rows:
            by_vm.setdefault(claim.row.vm, []).append(claim)
        for vm, own in by_vm.items():
            current = [claim for claim in own if not claim.ending]
            verdict = self._inherit("attachments", [(key[0], vm)], own, current, clash=False)
            if doubled and current and (doubled[0] == "conflict" or verdict[0] in _FAINT):
                verdict = doubled
            self._record("attachments", [(key[0], vm)], current, verdict)
            if verdict[0]:
                self._troubled_users.setdefault(key, []).append(vm)

    def _second_attachment(self, key: Key, attached: list[Claim[AttachmentRow]]) -> Name | None:
        """The root of the conflict, unless these are the two sides of one VM's migration."""
        vms = {claim.row.vm for claim in attached}
        if len(vms) == 1 and (trouble := self.found["vms"].get((*vms,))) and trouble.reason != "half-moving":
            return trouble.root if trouble.reason == "conflict" else None
        return "volumes", key

    def _inherit(
        self, table: str, keys: list[Key], rows: list[Claim], claims: list[Claim], clash: bool
    ) -> tuple[Reason, Name]:
        """Judge a port, address or attachment by its own claims and by its parent."""
        column, own = PARENT_COLUMN[table], (table, keys[0])
        flying = self.flying[PARENT_TABLE[table]]
        carried = bool(flying) and any((claim.row[column],) in flying for claim in rows)
        if carried:
            self.carried[table].update(keys)
        elif self.carried[table]:
            for key in keys:  # `difference_update` would go through the whole set now and then.
                self.carried[table].discard(key)
        if clash:
            return "conflict", own
        if claims:
            twice = len(claims) > len({claim.row[column] for claim in claims})
            inherited = [each for each in self._of_parents(table, claims) if not twice or each[0] != "half-moving"]
            if inherited or twice:  # One side of a migration does not explain two.
                return inherited[0] if inherited else ("conflict", own)
            return "overtaken" if self._is_overtaken(table, keys, rows) else "", own
        if traveller := self._flight(table, rows):
            # If a copy of the traveller is live, this is the only thing that shows its flight.
            return "moving", traveller if traveller[1] in self.found[traveller[0]] else own
        migrated = [claim for claim in went_along(rows) if claim.ending and claim.ending.why == "migrated"]
        return next((each for each in self._of_parents(table, migrated) if each[0] != "conflict"), ("", own))

    def _of_parents(self, table: str, claims: list[Claim]) -> list[tuple[Reason, Name]]:
        found, column = self.found[PARENT_TABLE[table]], PARENT_COLUMN[table]
        return sorted(trouble[:2] for claim in claims if (trouble := found.get((claim.row[column],))))

    def _record(self, table: str, keys: list[Key], claims: list[Claim], verdict: tuple[Reason, Name]) -> bool:
        """If the first key is the root, each is its own. Returns whether a verdict may have changed."""
        found, (reason, root) = self.found[table].named, verdict
        if not reason and found.keys().isdisjoint(keys):
            return False
        changed = False
        for old, alike in groupby([(found.pop(key, None), key) for key in keys], itemgetter(0)):
            changed = changed or (old[:2] != verdict if old else bool(reason))
            if old:
                self._count(table, [key for _, key in alike], old, -1)
        if reason:
            new = Trouble(reason, root, frozenset([claim.source.id for claim in claims]))
            self._count(table, keys, new, 1)
            if root == (table, keys[0]):
                found.update((key, Trouble(reason, (table, key), new.sources)) for key in keys)
                self.roots[reason] += len(keys) - 1
            else:
                found.update(dict.fromkeys(keys, new))
        return changed

    def _count(self, table: str, keys: list[Key], trouble: Trouble, change: int) -> None:
        counts = self.spread[trouble.reason == "half-moving"]
        for place in places(table, keys[0], trouble):
            _add(counts, place, change * len(keys))
        if trouble.root[0] == table and trouble.root[1] in keys:
            self.roots[trouble.reason] += change

    def _pass_down(self, table: str, parent: str, watch: bool) -> None:
        self._claims.watched_parents.switch(table, parent, watch)
        self.changed[table].add(parent)
