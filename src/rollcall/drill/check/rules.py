"""Which answers are right for one resource at one time. Reads and the export are both judged here."""

from collections import defaultdict
from dataclasses import dataclass, field
from itertools import combinations

from rollcall.drill.check.files import Key, Row
from rollcall.drill.check.fleet import NEVER, Host, Span, View
from rollcall.drill.check.subnets import Subnets
from rollcall.drill.check.truth import Life, Resource, Truth, first_gap
from rollcall.drill.check.verdicts import Finding, Promise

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


class Rules:
    def __init__(self, truth: Truth, subnets: Subnets) -> None:
        self.truth, self.subnets, self.fleet = truth, subnets, truth.fleet
        # While a provision that names it is unsettled, a resource that is not there yet may read as anything but live.
        self.pending: dict[Resource, list[Span]] = defaultdict(list)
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
        allowed = self.allowed(table, key, view)
        if state == "live":
            return self._judge_live(allowed, view, holder)
        if state == "unknown":
            if not allowed.reasons:
                return Promise.DECIDED, "the evidence decides it"
            if reason not in allowed.reasons:
                return Promise.DECIDED, f"the reason can only be {' or '.join(sorted(allowed.reasons))}"
            return None
        if state == "absent" or (state == "reserved" and table == "ips"):
            return self._judge_unheld(table, key, allowed, view, state)
        return Promise.OUTPUT, "that is not a state"

    def is_pending(self, table: str, key: Key, view: View) -> bool:
        return any(start <= view.done and view.horizon <= end for start, end in self.pending.get((table, key), ()))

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
        rivals = self._rivals(table, key, allowed)
        certain = [life for life in rivals if life.surely_held(view)]
        for claim in claims:
            if claim.may_be_current(view) and not any(self._clash(table, claim, other, view) for other in certain):
                parent = self._parent(table, claim, view)
                if not parent or parent.live or not parent.sure:
                    allowed.live.append(claim)
        if table == "hosts" and view.horizon > 0 and any(life.host.cloned and not life.host.down for life in claims):
            allowed.live = []
        if table == "volumes" and self._doubly_attached(key[0], view, surely=True):
            allowed.live = []
        allowed.reasons = self._reasons(table, key, allowed, [life for life in rivals if life.may_be_held(view)], view)
        return allowed

    def _rivals(self, table: str, key: Key, allowed: Allowed) -> list[Life]:
        return self.truth.attachments(key[0]) if table == "attachments" else allowed.claims + allowed.bindings

    def _multiattach(self, volume: str, view: View) -> set[str]:
        """Every value that the store may believe."""
        lives = self.truth.lives("volumes", (volume,))
        values = {life.row["multiattach"] for life in lives if life.may_be_seen(view)}
        return values if any(life.surely_held(view) for life in lives) else values | {"true", "false"}

    def _clash(self, table: str, claim: Life, other: Life, view: View, surely: bool = True) -> bool:
        """Whether two rows contradict each other. Where the documents leave it open, only if not `surely`."""
        a, b = claim.row, other.row
        if claim.host is other.host and (claim.died <= other.born or other.died <= claim.born):
            return False  # One report cannot hold both.
        if table == "attachments" and a["vm"] != b["vm"]:
            believed = self._multiattach(a["volume"], view)
            return believed == {"false"} if surely else "false" in believed
        if table != "ips":
            return claim.host is not other.host
        shared = a["shared"] == b["shared"] == "true"
        if other.host is not self.subnets.get(a["subnet"]).registrar:
            return claim.host is not other.host if a["port"] == b["port"] else not shared
        if a["port"] == b["port"] or shared:
            return False
        return not surely or (b["port"] != "" and a["shared"] == "false")

    def _doubly_attached(self, volume: str, view: View, surely: bool) -> bool:
        lives = self.truth.attachments(volume)
        held = [life for life in lives if (life.surely_held(view) if surely else life.may_be_held(view))]
        return any(
            self._clash("attachments", a, b, view, surely) and not (surely and a.row["vm"] == b.row["vm"])
            for a, b in combinations(held, 2)
        )

    def _parent(self, table: str, life: Life, view: View) -> Allowed | None:
        if table not in _PARENT or not life.row[_PARENT[table][1]]:
            return None
        parent, column = _PARENT[table]
        return self.allowed(parent, (life.row[column],), view)

    def _reasons(self, table: str, key: Key, allowed: Allowed, rivals: list[Life], view: View) -> set[str]:
        reasons: set[str] = set()
        for claim in allowed.held:
            for other in rivals:
                pair = {claim.row.get("power"), other.row.get("power")} == MIGRATION_PAIR
                if other is not claim and not pair and self._clash(table, claim, other, view, surely=False):
                    reasons.add("conflict")
            if claim.host.cloned:
                reasons.add("conflict")
            if claim.row.get("power") in MIGRATION_PAIR:
                reasons.add("moving")
            if not view.surely_reaches(claim.host):
                reasons.add("unreachable")
            if parent := self._parent(table, claim, view):
                reasons |= parent.reasons
        if table == "volumes" and self._doubly_attached(key[0], view, surely=False):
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
            recent = any(life.why == "migrated" and life.gone >= view.horizon for life in left)
            return {"moving"} if recent else reasons
        for life in left:
            if life.why == "migrated" or life.row.get("power") in MIGRATION_PAIR:
                reasons.add("moving")
            if life.why not in ("deleted", "detached") and (parent := self._parent(table, life, view)):
                reasons |= parent.reasons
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
        exports = self.truth.lives("exports", (volume,))
        exports = [life for life in exports if (life.surely_held(view) if surely else life.may_be_held(view))]
        servers = self.truth.lives("volumes", (volume,))
        return [life.host for life in servers] + [self.fleet.host(life.row["client"]) for life in exports]

    def _surely_proven(self, table: str, key: Key, allowed: Allowed, view: View) -> bool:
        """Everyone who could hold it has surely answered."""
        holders = self.subnets.everyone
        if table == "ips" and (subnet := self.subnets.get(key[0])).surely_known(view):
            unbound = not any(life.row["port"] and life.may_be_held(view) for life in allowed.bindings)
            if subnet.registrar and unbound and subnet.surely_has_proof(view):
                return True
            return subnet.surely_covered(view) and (not subnet.registrar or view.surely_reaches(subnet.registrar))
        if table == "hosts":
            holders = [self.fleet.host(key[0])]
        elif table == "volumes":
            holders = [host for host in holders if host.kind in ("storage", "")]
        elif table == "attachments" and any(life.surely_held(view) for life in self.truth.lives("volumes", key[:1])):
            holders = self._volume_parties(key[0], view, surely=False)
        return all(view.surely_reaches(host) for host in holders)

    def _registrar_may_clear(self, key: Key, allowed: Allowed, view: View) -> bool:
        registrar = self.subnets.get(key[0]).registrar
        bound = any(life.row["port"] and life.surely_held(view) for life in allowed.bindings)
        return registrar is not None and not view.surely_misses(registrar) and not bound

    def _silent_holder(self, table: str, key: Key, allowed: Allowed, view: View) -> Host | None:
        """Someone who could hold it and surely has not answered."""
        if any(life.why in ("deleted", "detached") and life.may_be_seen(view) for life in allowed.claims):
            return None  # An agent saw it end.
        if table == "ips":
            cleared = self._registrar_may_clear(key, allowed, view)
            return None if cleared else self.subnets.get(key[0]).silent_holder(view)
        if table in ("vms", "ports"):
            holders = [host for host in self.subnets.everyone if host.kind == "hypervisor"]
        elif table == "attachments":
            parties = self._volume_parties(key[0], view, surely=True)
            holders = [host for host in parties if host.kind != "storage"]
        else:
            holders = [self.fleet.host(row["host"]) for row in allowed.backup if not allowed.claims]
        return next((host for host in holders if view.surely_misses(host)), None)

    def _judge_live(self, allowed: Allowed, view: View, holder: Row) -> Finding | None:
        def matching(lives: list[Life]) -> list[Life]:
            return [life for life in lives if holder.items() <= life.row.items()]

        if matching(allowed.live):
            return None
        there = [life for life in matching(allowed.claims) if life.born <= view.done and life.gone >= view.horizon]
        if not there:
            return Promise.TRUE, "it was not there"
        if any(life.may_be_current(view) for life in there):
            return Promise.UNKNOWN, "it, or what it belongs to, is in conflict or unknown"
        return Promise.UNKNOWN, f"{there[0].host.name} could not be heard"

    def _judge_unheld(self, table: str, key: Key, allowed: Allowed, view: View, state: str) -> Finding | None:
        lives = [life for life in allowed.claims if view.surely_reaches(life.host) or not view.excuses(life.host)]
        if table == "ips" and self._registrar_may_clear(key, allowed, view) and self.subnets.get(key[0]).doubtful:
            lives = [life for life in lives if view.may_reach(life.host)]  # Nothing could tell the store of others.
        if first_gap(lives, max(view.horizon - max((life.host.delay for life in lives), default=0), 0)) > view.done:
            return Promise.TRUE, f"it was on {lives[-1].host.name}, or on its way"
        pending = self.is_pending(table, key, view)
        if (silent := self._silent_holder(table, key, allowed, view)) and not (pending and state == "reserved"):
            return Promise.PROOF, f"{silent.name} could hold it and has not answered"
        if table != "ips" or pending:
            return None
        everything = allowed.claims + allowed.bindings
        if state == "reserved":
            named = allowed.backup or any(life.may_be_seen(view) for life in everything)
            return None if named or self.is_pending("subnets", key[:1], view) else (Promise.TRUE, "nothing ever had it")
        kept = allowed.backup or any(life.surely_seen(view) for life in allowed.claims)
        released = self.fleet.acted("release", view.done) or self.fleet.acted("apply", view.done)
        if (kept and not released) or any(life.surely_held(view) for life in allowed.bindings):
            return Promise.TRUE, "it is reserved until an operator releases it"
        return None
