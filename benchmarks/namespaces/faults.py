"""What a schedule can do to the machines and the network. Every fault is noted, for the checker and for people."""

import contextlib
import itertools
import os
import signal
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from benchmarks.namespaces.machine import Machine
from benchmarks.namespaces.witness import Witness
from tests.real.lab.nodes import Node

EVERYONE = ("192.0.2.0/24",)
_LAST_MOMENTS_S = 0.2
_STORM_BYTES = 20 << 20  # About a third of what a rebuild of Larkspur logs.


class Network:
    """Drops packets on the lab's bridge, so that the sender learns nothing."""

    def __init__(self, controller: Node) -> None:
        self._controller, self._names = controller, (f"fault{number}" for number in itertools.count())

    def drop(self, *flows: tuple[Sequence[str], Sequence[str]], percent: int = 100) -> Callable[[], None]:
        """Each flow is its senders and its receivers. Returns what undoes it."""
        name, chance = next(self._names), f"numgen random mod 100 < {percent}" if percent < 100 else ""
        rules = "".join(
            f"ip saddr {{ {', '.join(senders)} }} ip daddr {{ {', '.join(receivers)} }} {chance} drop; "
            for senders, receivers in flows
        )
        chain = f"chain inward {{ type filter hook prerouting priority 0; {rules}}}"
        self._controller.run("nft", "-f", "-", input=f"table bridge {name} {{\n{chain}\n}}\n")
        return lambda: self._controller.run("nft", "delete", "table", "bridge", name)


def _addresses(machines: Iterable[Machine]) -> list[str]:
    return [machine.node.address for machine in machines]


class Faults:
    def __init__(
        self, machines: list[Machine], network: Network, witness: Witness, arguments: Sequence[object], scale: float
    ) -> None:
        self.all, self.witness = machines, witness
        self.told: list[dict[str, object]] = []  # For `fleet check --faults`.
        self.notes: list[str] = []
        self.dropped_bytes: list[int] = []  # Of log, for each disk at each power loss.
        self._network, self._arguments, self._scale = network, arguments, scale
        self._reconnect: dict[Machine, Callable[[], None]] = {}

    def at(self, seconds: float) -> None:
        time.sleep(max(seconds - self.witness.now(), 0))

    def mid_storm(self) -> None:
        while max(machine.log_bytes() for machine in self.all) < _STORM_BYTES * self._scale and self.witness.now() < 20:
            time.sleep(0.005)

    def ranked(self) -> list[Machine]:
        """The leader, then its followers."""
        leader = self.witness.leader()
        return self.all[leader:] + self.all[:leader]

    @contextlib.contextmanager
    def cut(
        self, victims: list[Machine], *, everyone: bool = False, hear: bool = False, reach: bool = False
    ) -> Iterator[None]:
        """From the other replicas, or from `everyone`. They may still `hear` the others, or still `reach` them."""
        ours = _addresses(victims)
        others = EVERYONE if everyone else _addresses(machine for machine in self.all if machine not in victims)
        began = time.time()
        undo = self._network.drop(
            *[flow for flow, kept in (((others, ours), hear), ((ours, others), reach)) if not kept]
        )
        done = time.time()
        self._note("can hear but not reach" if hear else "can reach but not hear" if reach else "cut off", victims)
        yield
        undo()
        self._tell("cut_replica", victims, began, done, seconds=time.time() - done)
        self._note("healed", victims)

    def loss(self, percent: int) -> Callable[[], None]:
        """Of the packets that any replica sends or is sent. Returns what ends it."""
        ours = _addresses(self.all)
        others = [f"192.0.2.{number}" for number in range(1, 10)]
        self._note(f"{percent}% loss", self.all)
        return self._network.drop((ours, EVERYONE), (others, ours), percent=percent)

    @contextlib.contextmanager
    def pause(self, victim: Machine) -> Iterator[None]:
        began, server = time.time(), victim.server()
        os.killpg(server, signal.SIGSTOP)
        done = time.time()
        self._note("paused", [victim])
        yield
        os.killpg(server, signal.SIGCONT)
        self._tell("pause_replica", [victim], began, done, seconds=time.time() - done)

    def slow(self, victims: list[Machine], latency_s: float, mib_s: float) -> None:
        for machine in victims:
            machine.set_speed(latency_s, mib_s)
        self._note(f"a sync takes {latency_s} s, and writes {mib_s} MiB a second", victims)

    def fast(self) -> None:
        for machine in self.all:
            machine.set_speed()
        self._note("disks at full speed", self.all)

    def kill(self, victims: list[Machine]) -> None:
        """What was written and not synced survives."""
        self._stop(victims, "killed")
        self._bury(victims)

    def cut_power(self, victims: list[Machine]) -> None:
        """The disks finish no sync in their last moments. A fast one would seldom have anything to lose."""
        for machine in victims:
            machine.hang_disk()
        time.sleep(_LAST_MOMENTS_S)
        self._stop(victims, "lost power")
        written = [machine.log_bytes() for machine in victims]
        with ThreadPoolExecutor() as threads:
            list(threads.map(Machine.cut_power, victims))
            self._bury(victims)
            list(threads.map(Machine.remount, victims))
        for machine, size in zip(victims, written, strict=True):
            self.dropped_bytes.append(size - machine.log_bytes())
            self._note(f"{self.dropped_bytes[-1]:,} of {size:,} bytes of log are gone", [machine])

    def start(self, victims: list[Machine], disk: str = "keep") -> None:
        began = time.time()
        for machine in victims:
            machine.swap_disk(disk)
            self._reconnect.pop(machine)()
            machine.start([*self._arguments, "--resume"])
        self._tell("start_replica", victims, began, time.time())
        self._note("started" if disk == "keep" else f"started with an {disk} disk", victims)

    def _stop(self, victims: list[Machine], how: str) -> None:
        """So that none sees its disk or its link fail, or says anything after that."""
        servers = [machine.server() for machine in victims]
        began = time.time()
        for server in servers:
            os.killpg(server, signal.SIGSTOP)
        self._tell("kill_replica", victims, began, time.time())
        self._note(how, victims)

    def _bury(self, victims: list[Machine]) -> None:
        """Off the network first, so that no peer gets a reset."""
        for machine in victims:
            ours = _addresses([machine])
            self._reconnect[machine] = self._network.drop((ours, EVERYONE), (EVERYONE, ours))
            machine.kill()
        for machine in victims:
            machine.wait()

    def _tell(self, fault: str, victims: list[Machine], began: float, done: float, **more: float) -> None:
        hit = ["all"] if len(victims) == len(self.all) else [machine.number for machine in victims]
        self.told += [{"fault": fault, "replica": replica, "began": began, "done": done} | more for replica in hit]

    def _note(self, what: str, victims: list[Machine]) -> None:
        numbers = ", ".join(str(machine.number) for machine in victims)
        self.notes.append(f"{self.witness.now():.1f} s: {numbers}: {what}")
        print(self.notes[-1], flush=True)
