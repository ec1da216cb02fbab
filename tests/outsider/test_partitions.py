"""Partitions in which a connection is neither accepted nor refused, which the drill's own cannot make."""

import contextlib
import selectors
import socket
import threading
import time
from itertools import permutations

import pytest

from tests.outsider.cloud import Cloud, Load, slow, until
from tests.outsider.estate import row

pytestmark = slow
SUBNETS = [row("subnets", "wide", "n", "10.1.0.0/16", "", ""), row("subnets", "reg", "n", "10.2.0.0/16", "", "sw")]


def first_readable(*sockets):
    """Not by `select`, which fails once earlier tests have left this process 1,024 open files."""
    with selectors.PollSelector() as selector:
        for each in sockets:
            selector.register(each, selectors.EVENT_READ)
        return selector.select()[0][0].fileobj


class Wire:
    """A proxy. While it is cut it holds what is sent, and keeps its queue full, so the kernel drops new dials."""

    def __init__(self, port):
        self._target, self._listener = ("127.0.0.1", port), socket.create_server(("127.0.0.1", 0))
        self.port, self._whole, self._fillers = self._listener.getsockname()[1], threading.Event(), []
        self._whole.set()
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self):
        self._whole.clear()
        self._listener.listen(0)
        for _ in range(3):
            self._fillers.append(filler := socket.socket())
            filler.setblocking(False)
            filler.connect_ex(("127.0.0.1", self.port))

    def heal(self):
        while self._fillers:
            self._fillers.pop().close()
        self._listener.listen(128)
        self._whole.set()

    def close(self):
        self.heal()
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self):
        with contextlib.suppress(OSError, ValueError):
            while first_readable(self._listener) and self._whole.wait():
                threading.Thread(target=self._carry, args=[self._listener.accept()[0]], daemon=True).start()

    def _carry(self, near):
        with near, contextlib.suppress(OSError), socket.create_connection(self._target) as far:
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (end := first_readable(near, far)) and self._whole.wait():
                if not (data := self._take(end)):
                    return
                (far if end is near else near).sendall(data)

    def _take(self, end):
        return end.recv(1 << 16)


@contextlib.contextmanager
def wired(cloud):
    """By the replica that dials, the one dialled, and the port's last digit."""
    with contextlib.ExitStack() as stack:
        wires = {}
        for (near, far), digit in ((pair, digit) for pair in permutations(cloud.replicas, 2) for digit in (2, 3)):
            port, config = cloud.port + 10 * far + digit, cloud.site / f"replica-{near}/server.toml"
            wires[near, far, digit] = wire = stack.enter_context(contextlib.closing(Wire(port)))
            config.write_text(config.read_text().replace(f':{port}"', f':{wire.port}"'))
        yield wires


@pytest.mark.parametrize("replicas", [3, 5])
def test_replicas_that_are_cut_off_answer_nothing_and_their_agents_go_to_the_others(tmp_path, replicas):
    hosts = [f"h{number}" for number in range(12)]
    machines = {host: ("hypervisor", {"vms": []}) for host in hosts} | {"sw": ("switch", {"subnets": SUBNETS[1:]})}
    with Cloud(tmp_path, replicas) as cloud, wired(cloud) as wires:
        cloud.start(*cloud.replicas)
        cloud.add_agents(machines)
        cloud.rebuild({"subnets": SUBNETS})
        with Load(cloud, [("wide", "10.1"), ("reg", "10.2")]) as load:
            for turn, first in enumerate([0, 1, 0]):
                load.goes_on()
                order = [(cloud.leader() + first + step) % replicas for step in cloud.replicas]
                apart, other = order[: replicas // 2], order[-1]
                cut = [wire for (near, far, _), wire in wires.items() if (near in apart) != (far in apart)]
                for wire in wires.values() if turn == 2 else cut:
                    wire.cut()
                if turn == 2:  # All have lost each other, and then the majority finds together.
                    time.sleep(3.5)
                    for wire in set(wires.values()) - set(cut):
                        wire.heal()
                    until(lambda other=other: cloud.get(other, "status")[1].get("stale") is False)
                for host in hosts:
                    with cloud.editing(host) as tables:
                        tables["vms"].append(row("vms", f"{host}.{turn}", host, "", "p", 1, 1, "running"))

                def all_are_live(other=other, turn=turn):
                    answers = (cloud.get(other, "read", kind="vm", id=f"{host}.{turn}")[1] for host in hosts)
                    return all(answer.get("state") == "live" for answer in answers)

                until(all_are_live, 10)
                load.goes_on()
                assert {cloud.get(number, "read", kind="vm", id="h0.0")[0] for number in apart} == {503}
                assert all(cloud.get(number, "status")[1]["stale"] for number in apart)
                for wire in cut:
                    wire.heal()
                cloud.ready()
        load.judge()
        assert all("cut off" in cloud.log(number) for number in apart)
        assert not cloud.tracebacks()
