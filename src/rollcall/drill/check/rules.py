"""Which answers are right for one resource at one time. Reads and the export are both judged here."""

from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property

from rollcall.drill.check.clashes import Clashes, Rivals
from rollcall.drill.check.files import Key, Row
from rollcall.drill.check.fleet import NEVER, Host, Span, one_of_each_fate
from rollcall.drill.check.flights import Flights
from rollcall.drill.check.subnets import Subnets
from rollcall.drill.check.truth import Life, Resource, Truth, first_gap
from rollcall.drill.check.verdicts import Finding, Promise
from rollcall.drill.check.view import View

MIGRATION_PAIR = {"migrating-in", "migrating-out"}
UNSEEN = {"unconfirmed", "unreachable"}  # The documents allow either for what a silent agent has never reported.
_PARENT = {"ports": ("vms", "vm"), "attachments": ("vms", "vm"), "ips": ("ports", "port")}


@dataclass
class Allowed:
    claims: list[Life]
    bindings: list[Life]
    backup: list[Row]
    held: list[Life]  # The claims that the store may hold,
    sure: list[Life]  # and those that it surely does.
    live: list[Life] = field(default_factory=list)  # Those that it may show as live.
    reasons: set[str] = field(default_factory=set)  # For which it may say unknown.

    @cached_property
    def live_holders(self) -> set[tuple[str, str | None]]:
        return {(life.row["host"], port) for life in self.live for port in (None, life.row.get("port"))}

    @cached_property
    def by_port(self) -> dict[str, list[Life]]:
        """The claims on an address that may be shown as live."""
        found = defaultdict(list)
        for life in self.live:
            found[life.row["port"]].append(life)
        return dict(found)


class Rules:
    def __init__(self, truth: Truth, subnets: Subnets) -> None:
        self.truth, self.subnets, self.fleet = truth, subnets, truth.fleet
        # While a provision that names it is unsettled, a resource that is not there yet may read as anything but live.
        self.pending: dict[Resource, list[Span]] = defaultdict(list)
        self.clashes, self.flights, self.places = Clashes(truth, subnets), Flights(truth, subnets), subnets.places
        self._view: View | None = None
        self._known: dict[Resource, Allowed] = {}

    def allowed(self, table: str, key: Key, view: View) -> Allowed:
        if view is not self._view:
            self._view, self._known = view, {}
        if (table, key) not in self._known:
            self._known[table, key] = self._work_out(table, key, view)
        return self._known[table, key]

    def judge(self, table: str, key: Key, view: View, state: str, reason: str, holder: Row) -> Finding | None:
        """`holder` has the columns of the answer that say who holds the resource, if any."""
        finding = self._judge(table, key, view, state, reason, holder)
        if table != "ips":
            return finding
        # Overlapping ranges on one network are one address space, so the answer may be about any row of the address.
        kin = [other for other in self.subnets.keys_on_network(*key)[1:] if self._named(other)]
        findings = [self._judge(table, other, view, state, reason, holder) for other in kin]
        if state in ("absent", "reserved"):
            held = (each for each, other in zip(findings, kin, strict=True) if self.allowed(table, other, view).sure)
            return next(filter(None, held), None if state == "reserved" and None in findings else finding)
        elsewhere = (
            any(self.allowed(table, other, view).held for other in kin) and not self.allowed(table, key, view).sure
        )
        return None if None in findings or (elsewhere and state == "unknown") else finding

    def _named(self, address: Key) -> bool:
        return bool(self.truth.lives("ips", address) or self.truth.files.backup["ips"].find(address))

    def _judge(self, table: str, key: Key, view: View, state: str, reason: str, holder: Row) -> Finding | None:
        allowed = self.allowed(table, key, view)
        if state == "live":
            return self._judge_live(allowed, view, holder)
        if state == "unknown":
            if not allowed.reasons:
                return Promise.DECIDED, "the evidence decides it"
            if reason not in allowed.reasons:
                return Promise.DECIDED, f"the reason can only be {' or '.join(sorted(allowed.reasons))}"
            return None
        if state == "absent" or (state == "reserved" and table in ("ips", "attachments")):
            return self._judge_unheld(table, key, allowed, view, state)
        return Promise.OUTPUT, "that is not a state"

    def unseen_holder(self, address: Key, view: View) -> str:
        """A port whose host cannot see its addresses still has those that the backup gives it."""
        for port in (row["port"] for row in self.truth.files.backup["ips"].find(address)):
            lives = [life for life in self.truth.lives("ports", (port,)) if "ips" in life.row.get("unseen", "").split()]
            if first_gap(lives, view.sent) > min(view.done, NEVER / 2):
                return port
        return ""

    def is_pending(self, table: str, key: Key, view: View) -> bool:
        return bool(self.count_pending(table, key, view))

    def count_pending(self, table: str, key: Key, view: View) -> int:
        return sum(start <= view.done and view.horizon <= end for start, end in self.pending.get((table, key), ()))

    def _work_out(self, table: str, key: Key, view: View) -> Allowed:
        lives = self.truth.lives(table, key)
        registrar = self.subnets.get(key[0]).registrar if table == "ips" else None
        claims = [life for life in lives if life.host is not registrar]
        allowed = Allowed(
            claims,
            bindings=[life for life in lives if life.host is registrar],
            backup=self.truth.files.backup[table].find(key),
            held=[life for life in claims if life.may_be_held(view)],
            sure=[life for life in claims if life.surely_held(view)],
        )
        certain = self.clashes.rivals(table, key, view, surely=True)
        for claim in claims:
            clashes = (self.clashes.clash(table, claim, other, view) for other in certain.of(claim))
            if claim.may_be_current(view) and not any(clashes):
                parent = self._parent(table, claim, view)
                if not parent or parent.live or not parent.sure:
                    allowed.live.append(claim)
        if table == "hosts" and view.horizon > 0 and any(life.host.cloned and not life.host.down for life in claims):
            allowed.live = []
        if table == "volumes" and self.clashes.doubly_attached(key[0], view, surely=True):
            allowed.live = []
        allowed.reasons = self._reasons(table, key, allowed, self.clashes.rivals(table, key, view, surely=False), view)
        return allowed

    def _parent(self, table: str, life: Life, view: View) -> Allowed | None:
        if table not in _PARENT or not life.row[_PARENT[table][1]]:
            return None
        parent, column = _PARENT[table]
        return self.allowed(parent, (life.row[column],), view)

    def _reasons(self, table: str, key: Key, allowed: Allowed, rivals: Rivals, view: View) -> set[str]:
        reasons: set[str] = set()
        for claim in allowed.held:
            for other in rivals.of(claim) if "conflict" not in reasons else ():
                pair = {claim.row.get("power"), other.row.get("power")} == MIGRATION_PAIR
                if other is not claim and not pair and self.clashes.clash(table, claim, other, view, surely=False):
                    reasons.add("conflict")
                    break
            if claim.host.cloned:
                reasons.add("conflict")
            if claim.row.get("power") in MIGRATION_PAIR:
                reasons.add("moving")
            if not view.surely_reaches(claim.host):
                reasons.add("unreachable")
            if parent := self._parent(table, claim, view):
                reasons |= parent.reasons
        if table == "volumes" and self.clashes.doubly_attached(key[0], view, surely=False):
            reasons |= {"conflict", "moving"}
        if len({life.row["port"] for life in allowed.bindings if life.may_be_held(view)}) > 1 and not allowed.sure:
            reasons.add("conflict")
        if self.is_pending(table, key, view):
            reasons |= UNSEEN
        return reasons | self._reasons_of_the_missing(table, key, allowed, view)

    def _reasons_of_the_missing(self, table: str, key: Key, allowed: Allowed, view: View) -> set[str]:
        reasons: set[str] = set()
        ended = (life for life in allowed.claims if life.died <= view.done or view.may_have_dropped(life.host))
        left = [life for life in ended if life.may_be_seen(view)]
        if allowed.sure or self._held_throughout(allowed, view):
            # A departure that the store has not yet matched with this arrival may still show.
            recent = any(life.departs and life.gone >= view.horizon for life in left)
            # Rule 6: once it was seen elsewhere, this host's row counts only after a later roll call.
            hosts = {life.host for life in allowed.held}
            # A host that was silent tells of that only once it is back.
            news = (life for life in left if view.may_reach(life.host) and view.fresh(life.host) < life.gone)
            told = [*news, *(life for life in left if life.gone >= view.horizon)]
            elsewhere = any(hosts - {life.host} for life in told)
            return {"moving", *UNSEEN} if elsewhere else {"moving"} if recent else reasons
        for life in left:
            # Rule 6 again, for a host that is slow or silent, and so may not have answered since.
            if any(held.host is not life.host and view.fresh(held.host) < life.gone for held in allowed.held):
                reasons.add("moving")
            in_pair = life.row.get("power") in MIGRATION_PAIR and not life.departs
            followed = self.flights.owners(table, life.row) and life.arrived > -NEVER
            if in_pair or (life.departs and (life.gone >= view.horizon or not followed)):
                reasons.add("moving")
            if life.why not in ("deleted", "detached") and (parent := self._parent(table, life, view)):
                reasons |= parent.reasons
        rows = [life.row for life in left + allowed.bindings] + allowed.backup
        for vm in {vm for row in rows for vm in self.flights.owners(table, row)}:
            gone = table == "vms" or not self.allowed("vms", (vm,), view).sure or self.flights.may_be_a_copy(vm, view)
            if self.flights.may_be_open(vm, view) or (gone and self.flights.may_have_trace(vm, view)):
                reasons |= {"moving", *UNSEEN}
        # Proving absence takes a roll call after the last report of it, so that may lag too.
        lagging = view.horizon < 0 or any(
            life.gone >= view.horizon for life in allowed.claims + allowed.bindings if life.gone < NEVER
        )
        arriving = any(life.sure >= view.horizon and life.born <= view.done for life in allowed.claims)
        if lagging or arriving or not self._surely_proven(table, key, allowed, view):
            reasons |= UNSEEN
        return reasons

    def _held_throughout(self, allowed: Allowed, view: View) -> bool:
        """One host has surely reported it all along, though perhaps with changing fields."""
        return any(
            (fresh := view.fresh(host)) > -NEVER
            and first_gap([life for life in allowed.claims if life.host is host and not life.why], fresh) > view.done
            for host in {life.host for life in allowed.held}
            if not view.may_have_dropped(host)
        )

    def _volume_parties(self, volume: str, view: View, surely: bool) -> list[Host]:
        """The volume's storage node and its clients."""
        if (asked := ("parties", volume, surely)) not in view.memo:
            exports = self.truth.lives("exports", (volume,))
            exports = [life for life in exports if (life.surely_held(view) if surely else life.may_be_held(view))]
            clients = [self.fleet.host(life.row["client"]) for life in exports]
            view.memo[asked] = one_of_each_fate(
                [life.host for life in self.truth.lives("volumes", (volume,))] + clients
            )
        return list(view.memo[asked])

    def _surely_proven(self, table: str, key: Key, allowed: Allowed, view: View) -> bool:
        """Everyone who could hold it has surely answered."""
        holders = self.subnets.everyone
        if table == "ips" and (subnet := self.subnets.get(key[0])).surely_known(view):
            unbound = not any(life.row["port"] and life.may_be_held(view) for life in allowed.bindings)
            homes = self._homes(table, allowed)
            if not all(map(view.surely_reaches, homes)):
                return False
            # Rule 5: it may have moved, with no cause, to any host in reach.
            seen = [life for life in allowed.claims if life.may_be_seen(view)]
            had = allowed.backup + [life.row for life in allowed.bindings if life.may_be_seen(view)]
            ports = {row["port"] for row in had} - {"", *(life.row["port"] for life in seen)}
            slipped = ports or not all(self._surely_saw_end(life, view) for life in seen)
            if subnet.registrar and unbound and not slipped and subnet.surely_has_proof(view):
                return True
            return subnet.surely_covered(view) and bool(had or seen or not subnet.awaits_seal(view, surely=False))
        if table == "hosts":
            return view.surely_reaches(self.fleet.host(key[0]))
        if table == "attachments" and any(life.surely_held(view) for life in self.truth.lives("volumes", key[:1])):
            parties = self._volume_parties(key[0], view, surely=False) + self._homes(table, allowed)
            return all(map(view.surely_reaches, parties))
        return all(map(view.surely_reaches, holders)) and self.places.surely_accounted(frozenset(), view)

    def _surely_saw_end(self, life: Life, view: View) -> bool:
        """And its cause."""
        missed = any(start <= life.gone and life.died <= end for start, end in life.host.lapses)
        return bool(life.why) and not missed and life.surely_seen(view) and view.fresh(life.host) >= life.gone

    def _homes(self, table: str, allowed: Allowed) -> list[Host]:
        """Where the backup puts it."""
        rows = allowed.backup
        if table == "ips":
            ports = {row["port"] for row in rows + [life.row for life in allowed.bindings]}
            rows = [row for port in ports for row in self.truth.files.backup["ports"].find((port,))]
        vms = [vm for row in rows if table != "vms" for vm in self.truth.files.backup["vms"].find((row.get("vm", ""),))]
        return [self.fleet.host(row["host"]) for row in rows + vms if row["host"]]

    def _registrar_may_clear(self, key: Key, allowed: Allowed, view: View) -> bool:
        registrar = self.subnets.get(key[0]).registrar
        bound = any(life.row["port"] and life.surely_held(view) for life in allowed.bindings)
        return registrar is not None and not view.surely_misses(registrar) and not bound

    def _lacking_proof(self, table: str, key: Key, allowed: Allowed, view: View) -> str | None:
        """Says what surely keeps the store from knowing that nobody holds it."""
        if any(life.why in ("deleted", "detached") and life.may_be_seen(view) for life in allowed.claims):
            return None  # An agent saw it end.
        if table == "vms" and (trace := self.flights.trace(key[0], view, surely=True)):
            return f"nobody saw it deleted, and {trace.host.name} still has a binding or export for it"
        if off := self._put_on_silent_host(table, allowed, view):
            return f"it was last known to be on {off.name}, which is silent and not retired"
        if table == "ips":
            subnet = self.subnets.get(key[0])
            cleared = self._registrar_may_clear(key, allowed, view) or (subnet.doubtful and subnet.declares_registrar)
            return None if cleared else subnet.lacks(view)
        if table in ("vms", "ports"):
            holders = [host for host in self.subnets.everyone if host.kind == "hypervisor"]
        elif table == "attachments":
            parties = self._volume_parties(key[0], view, surely=True)
            holders = [host for host in parties if host.kind != "storage"]
        else:
            holders = [self.fleet.host(row["host"]) for row in allowed.backup if not allowed.claims]
            holders += [host for host in self.subnets.everyone if table == "volumes" and host.kind == "hypervisor"]
        for host in holders:
            if view.surely_misses(host, anywhere=True) or (table in host.unsure and not host.retired):
                return f"{host.name} could hold it and has not answered"
        return self.places.unaccounted(frozenset(), view) if table in ("vms", "ports") else None

    def _put_on_silent_host(self, table: str, allowed: Allowed, view: View) -> Host | None:
        """Rule 5: the backup or its last report puts it there, and no agent has shown it, or its owner, since."""
        if table == "hosts":
            return None
        hosts = [life.host for life in allowed.sure]
        owners = {vm for row in allowed.backup for vm in self.flights.owners(table, row)}
        since = allowed.claims + [life for vm in owners for life in self.truth.lives("vms", (vm,))]
        if table == "ips":
            since += [life for row in allowed.backup for life in self.truth.lives("ports", (row["port"],))]
        if allowed.backup and not any(life.may_be_seen(view) for life in since):
            hosts += [host for host in self._homes(table, allowed)[:1] if not host.up_during(0, view.done)]
        return next((host for host in hosts if view.is_off(host)), None)

    def may_be_kept(self, attachment: Key, view: View) -> bool:
        """Its VM is the backup's, and the store may have seen neither that on a host nor its deletion."""
        backup, vm = self.truth.files.backup, self.allowed("vms", attachment[1:], view)
        last = max((life for life in vm.claims if life.born <= view.done), key=lambda life: life.died, default=None)
        deleted = last and last.why == "deleted" and self._surely_saw_end(last, view)
        return bool(vm.backup or backup["attachments"].find(attachment)) and not (vm.sure or deleted)

    def surely_kept(self, attachment: Key, view: View) -> bool:
        """No machine has ever had the backup's VM or used its volume, and no operator has given that up."""
        allowed, (volume, vm) = self.allowed("attachments", attachment, view), attachment
        if not allowed.backup or self.truth.lives("vms", (vm,)) or self.truth.attachments(volume):
            return False
        releases = (act for act in self.fleet.acts if act.args[:2] == ["volume", "release"] and act.at <= view.done)
        given_up = any({volume, "--all"} & {*act.args} for act in releases) or self.fleet.acted("abandon", view.done)
        written_off = any(host.retired for host in self._homes("attachments", allowed))
        return bool(self.allowed("volumes", (volume,), view).sure) and not (given_up or written_off)

    def _judge_kept(self, attachment: Key, view: View, state: str) -> Finding | None:
        if state == "absent" and self.surely_kept(attachment, view):
            return Promise.TRUE, "nobody saw its VM deleted, so it is reserved until an operator releases it"
        if state == "reserved" and not self.may_be_kept(attachment, view):
            return Promise.TRUE, "its VM runs, was seen deleted, or is not the backup's"
        return None

    def _judge_live(self, allowed: Allowed, view: View, holder: Row) -> Finding | None:
        def matching(lives: list[Life]) -> list[Life]:
            return [life for life in lives if holder.items() <= life.row.items()]

        if (holder["host"], holder.get("port")) in allowed.live_holders if holder else allowed.live:
            return None
        there = [life for life in matching(allowed.claims) if life.born <= view.done and life.gone >= view.horizon]
        if not there:
            return Promise.TRUE, "it was not there"
        if any(life.may_be_current(view) for life in there):
            return Promise.UNKNOWN, "it, or what it belongs to, is in conflict or unknown"
        return Promise.UNKNOWN, f"{there[0].host.name} could not be heard"

    def _judge_unheld(self, table: str, key: Key, allowed: Allowed, view: View, state: str) -> Finding | None:
        # Attesting a host excuses only what nothing names.
        named = allowed.backup or any(life.surely_seen(view) for life in allowed.claims)
        named = named or any(life.row["port"] and life.surely_held(view) for life in allowed.bindings)
        lives = [
            life
            for life in allowed.claims
            if view.surely_reaches(life.host)
            or not view.excuses(life.host, anywhere=table != "ips")
            or (named and view.may_be_vouched(life.host) and view.is_off(life.host))
        ]
        if table == "ips" and self._registrar_may_clear(key, allowed, view) and self.subnets.get(key[0]).doubtful:
            # Nothing could tell the store of an address that was never bound, unless the backup puts it there.
            homes = self._homes(table, allowed)
            bound = any(life.surely_seen(view) for life in allowed.bindings)
            lives = [life for life in lives if view.may_reach(life.host) or life.host in homes or bound]
        if first_gap(lives, max(view.horizon - max((life.host.delay for life in lives), default=0), 0)) > view.done:
            last = max(lives, key=lambda life: (life.sure <= view.done, life.died))
            return Promise.TRUE, f"it was on {last.host.name}, or on its way"
        pending = self.is_pending(table, key, view)
        if (lacking := self._lacking_proof(table, key, allowed, view)) and not (pending and state == "reserved"):
            return Promise.PROOF, lacking
        if table == "attachments" and not pending:
            return self._judge_kept(key, view, state)
        if table != "ips" or pending:
            return None
        everything = allowed.claims + allowed.bindings
        if state == "reserved":
            named = allowed.backup or any(life.may_be_seen(view) for life in everything)
            named = named or key[1] in self.subnets.get(key[0]).gateways
            return None if named or self.is_pending("subnets", key[:1], view) else (Promise.TRUE, "nothing ever had it")
        if port := self.unseen_holder(key, view):
            return Promise.TRUE, f"port {port} has it, although its host cannot see that"
        kept = allowed.backup or any(life.surely_seen(view) for life in allowed.claims)
        released = self.fleet.acted("release", view.done) or self.fleet.acted("apply", view.done)
        if (kept and not released) or any(life.surely_held(view) for life in allowed.bindings):
            return Promise.TRUE, "it is reserved until an operator releases it"
        return None
