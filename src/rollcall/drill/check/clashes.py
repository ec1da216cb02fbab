"""Which rows contradict each other."""

from collections import defaultdict
from collections.abc import Callable

from rollcall.drill.check.files import Key
from rollcall.drill.check.subnets import Subnets
from rollcall.drill.check.truth import Life, Truth
from rollcall.drill.check.view import View


class Rivals:
    """Rows that may contradict a claim. Thousands may share one thing, so a claim meets only those that can."""

    def __init__(self, lives: list[Life], holder: str, sharing: Callable[[Life], bool]) -> None:
        self.lives, self._holder, self._sharing = lives, holder, sharing
        self._alone = [life for life in lives if not sharing(life)]
        self._by_holder: dict[str, list[Life]] = defaultdict(list)
        for life in lives:
            self._by_holder[life.row.get(holder, "")].append(life)

    def of(self, claim: Life) -> list[Life]:
        if not self._sharing(claim):
            return self.lives
        return self._alone + self._by_holder[claim.row.get(self._holder, "")]


class Clashes:
    def __init__(self, truth: Truth, subnets: Subnets) -> None:
        self.truth, self.subnets = truth, subnets

    def rivals(self, table: str, key: Key, view: View, surely: bool) -> Rivals:
        def held(lives: list[Life]) -> list[Life]:
            return [life for life in lives if (life.surely_held(view) if surely else life.may_be_held(view))]

        if table == "ips":
            return Rivals(held(self.subnets.lives_on_network(*key)), "port", lambda life: life.row["shared"] == "true")
        if table != "attachments":
            return Rivals(held(self.truth.lives(table, key)), "", lambda _: False)
        if (asked := ("rivals", key[0], surely)) not in view.memo:
            believed = self._multiattach(key[0], view)
            shared = "true" in believed if surely else "false" not in believed
            view.memo[asked] = Rivals(held(self.truth.attachments(key[0])), "vm", lambda _: shared)
        rivals: Rivals = view.memo[asked]
        return rivals

    def _multiattach(self, volume: str, view: View) -> set[str]:
        """Every value that the store may believe."""
        lives = self.truth.lives("volumes", (volume,))
        values = {life.row["multiattach"] for life in lives if life.may_be_seen(view)}
        return values if any(life.surely_held(view) for life in lives) else values | {"true", "false"}

    def clash(self, table: str, claim: Life, other: Life, view: View, surely: bool = True) -> bool:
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
        if other.host is not self.subnets.get(b["subnet"]).registrar:
            return claim.host is not other.host if a["port"] == b["port"] else not shared
        if a["port"] == b["port"] or shared:
            return False
        return not surely or (b["port"] != "" and a["shared"] == "false")

    def doubly_attached(self, volume: str, view: View, surely: bool) -> bool:
        rivals = self.rivals("attachments", (volume,), view, surely)
        return any(
            self.clash("attachments", a, b, view, surely) and not (surely and a.row["vm"] == b.row["vm"])
            for a in rivals.lives
            for b in rivals.of(a)
            if a is not b
        )
