"""The longest steps that rows can cause, on one ledger: `python -m benchmarks.row_steps`."""

import gc
import time
from collections.abc import Callable

from rollcall.model import blocks, requests
from rollcall.model.protocol import agent
from rollcall.replica.decide import history
from rollcall.replica.facts import entries
from rollcall.replica.facts.rows.compaction import Compaction
from rollcall.replica.rules.world import JUDGED_KEYS
from tests.ledger.desk import Desk

HOSTS, PER_HOST, SUBNETS, CLONES = 200, 2000, 100, 5000


def address(number: int, host: str) -> tuple[str, ...]:
    ip = f"10.{number >> 16}.{number >> 8 & 255}.{number & 255}"
    return f"s{number % SUBNETS}", ip, f"port-{number // 8}", host, "false", ""


def hypervisor(number: int) -> dict[str, list[tuple[str, ...]]]:
    host, own = f"hv{number}", range(number * PER_HOST, (number + 1) * PER_HOST)
    return {
        "vms": [(f"vm-{n // 16}", host, "", "", "1", "1", "running", "") for n in own[::16]],
        "ports": [(f"port-{n // 8}", host, f"vm-{n // 16}", "", "", "") for n in own[::8]],
        "ips": [address(n, host) for n in own],
    }


def steps(name: str, step: Callable[[], object]) -> None:
    """`step` returns whether there is another."""
    spent, more = [], True
    while more:
        began = time.thread_time()
        more = bool(step())
        spent.append(time.thread_time() - began)
    print(f"{name}: {len(spent)} steps, {sum(spent):.2f} s in all, the longest {max(spent) * 1000:.0f} ms")


def judged(desk: Desk, name: str, act: Callable[[], object]) -> None:
    steps(name, lambda: act() and None)
    steps("  judging", lambda: not desk.world.judge(JUDGED_KEYS))


def main() -> None:
    gc.disable()
    desk = Desk()
    for number in range(HOSTS):
        desk.join(f"hv{number}", hypervisor(number))
    desk.join("sw")
    desk.world.judge()
    subnets = [(f"s{n}", f"n{n}", "10.0.0.0/8", "", "sw", "") for n in range(SUBNETS)]
    bindings = blocks.encode({"ips": [address(n, "sw") for n in range(HOSTS * PER_HOST)]})

    def report(**changes: list[bytes]) -> None:
        source = desk.source("sw")
        desk.say("sw", agent.Report(source.session, source.sequence + 1, source.digest, b"digest", **changes))

    added = blocks.encode({"subnets": subnets}) + bindings
    judged(desk, "a late registrar of 400,000 addresses", lambda: report(added=added))
    judged(desk, "it loses them all", lambda: report(removed=bindings))
    for host in (lost := [f"hv{number}" for number in range(HOSTS * 42 // 100)]):
        desk.cut(host)
    slices = [entries.Decide("", requests.Decision(id="retire", what=requests.Retire(hosts=lost)))]
    state = desk.world.state
    steps(
        "retiring 200,000 rows",
        lambda: (desk.commit(slices.pop()) if slices else desk.carry_on()) or state.operator.chores,
    )
    steps("  judging", lambda: not desk.world.judge(JUDGED_KEYS))
    desk.settle()
    steps("the horizon moves", lambda: desk.forget(history.due(desk.world)))
    steps("  sweeping", lambda: desk.carry_on() or desk.has_work)
    compaction = Compaction(desk.world.claims)
    steps("compacting", compaction.step)
    judged(desk, "  its end", lambda: desk.world.claims.adopt(compaction))
    for table, clone in (
        ("ips", ("s0", "10.255.0.1", "{}", "sw2", "false", "")),
        ("attachments", ("v", "{}", "sw2", "")),
    ):
        desk.connect("sw2", boot=table)
        desk.report("sw2", {table: [tuple(cell.format(n) for cell in clone) for n in range(CLONES)]})
        steps(f"judging 5,000 {table} with one key", lambda: not desk.world.judge(JUDGED_KEYS))
        desk.cut("sw2")


if __name__ == "__main__":
    main()
