"""What a plan does to each customer. It goes by the plan alone, whose digest every signature has."""

from collections import Counter

from rollcall.model.tables import row_fields
from rollcall.model.views import Plan, Step

NOBODY = "(none)"


def what(step: Step) -> str:
    powers = [row_fields("vms", row)["power"] or "unknown" for row in step.rows.get("vms", ())]
    return step.action + "".join(f" a {power} VM" for power in powers)


def customers(step: Step) -> list[str]:
    """A project in its rows, which the agent checks, outranks the store's word."""
    own = {row_fields("vms", row)["project"] for row in step.rows.get("vms", ())} - {""}
    return sorted(own or step.projects) or [NOBODY]


def by_customer(plan: Plan, most: int | None) -> list[str]:
    """First those that lose a VM, and then those whose guests are touched at all."""
    done: dict[str, Counter[str]] = {}
    for step in plan.steps:
        for project in customers(step):
            done.setdefault(project, Counter())[what(step)] += 1

    def weight(project: str) -> tuple[int, ...]:
        kinds = ("delete a running", "delete", ("stop", "start", "reboot", "link", "detach", "unplug", "unassign"), "")
        return tuple(-sum(n for name, n in done[project].items() if name.startswith(kind)) for kind in kinds)

    ranked = sorted(sorted(done), key=weight)
    shown = [(project, done[project]) for project in ranked[:most]]
    if rest := ranked[len(shown) :]:
        shown.append((f"and {len(rest):,} more", sum((done[project] for project in rest), Counter())))
    return [f"  {who}: {', '.join(f'{name} ({n:,})' for name, n in counts.items())}" for who, counts in shown]
