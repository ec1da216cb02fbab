"""What a repair's report.json states."""

import json

LASTING = ("lost", "made-safe", "seen")  # A later repair finds these in its dump, and cannot name them again.
_RULE_WITHHELD = "security-group-rule", "withheld"


class Report:
    def __init__(self, whole, earlier=None):
        assert whole["format"] == 1
        self.whole, self.silent_hosts = whole, whole["silent_hosts"]
        self.own = {(each["kind"], each["id"], each["field"]): each for each in whole["resources"]}
        self._earlier = earlier.own if earlier else {}
        self._dumped_columns = {
            f"{each['service']}.{each['table']}.{column}"
            for each in whole["columns"]
            for column in each["columns"]
            if each["standing"] == "dumped"
        }

    @classmethod
    def of(cls, repair, earlier=None):
        return cls(json.loads((repair / "report.json").read_text()), earlier)

    def entries(self, kind, resource, field):
        """Those that speak of this field, with an earlier report's that still hold."""
        own = (self.own.get((kind, resource, name)) for name in (field, "*"))
        earlier = self._earlier.get((kind, resource, field))
        # A withheld rule is in the earlier repair's own file, and stays out until an operator applies that.
        lasts = earlier and (earlier["standing"] in LASTING or (kind, earlier["standing"]) == _RULE_WITHHELD)
        return [each for each in (*own, lasts and earlier) if each]

    def states(self, kind, resource, field, value):
        return any(each.get("value", ...) == value for each in self.entries(kind, resource, field))

    def keeps_column(self, column):
        return column in self._dumped_columns

    def values(self, kind, field):
        """By resource, this repair's entry for that field."""
        return {resource: each for (of, resource, name), each in self.own.items() if (of, name) == (kind, field)}

    def locks(self):
        """By VM, the reasons for its lock."""
        held = ((vm, each) for vm, each in self.values("server", "locked").items() if each["standing"] == "withheld")
        return {vm: each["why"].partition(f"{vm} (")[2].removesuffix(")").split("; ") for vm, each in held}
