"""A collector and actuator inside a node's namespaces, called from the tests as if they were local."""

import subprocess
import sys
from pathlib import Path

import msgspec
import psutil

from rollcall.agent.machines import open_machine
from rollcall.agent.machines.processes import arguments_of
from rollcall.common.config import AgentConfig
from rollcall.model.actions import subject
from rollcall.model.machine import ActionFailed, Blind, HalfDone, Scan
from rollcall.model.tables import Tables


class RemoteMachine:
    def __init__(self, node, kind, *sources, **machine):
        self.host = node.name
        described = msgspec.json.encode({"kind": kind, "sources": sources} | machine).decode()
        command = node.command(sys.executable, __file__, node.name, described)
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._process.communicate()

    def scan(self):
        return msgspec.convert(self._call("scan"), Scan)

    def whole(self):
        return self.scan().whole

    def stale(self):
        return self._call("stale")

    def act(self, action, rows):
        self._call("act", action, rows)

    def expect(self, vm):
        self._call("expect", vm)

    def change(self, action, **target):
        """Act on what an operator would be shown for the target."""
        now = self.whole()
        found = subject(action, target, lambda table, at, value: [r for r in now.get(table, ()) if r[at] == value])
        assert found
        self.act(action, found)

    def begin(self, action, rows):
        self._send("act", action, rows)

    def runs(self, text):
        """Its processes that have this in their command line."""
        own = psutil.Process(self._process.pid)
        return [each for each in (own, *own.children(recursive=True)) if text in " ".join(arguments_of(each.pid))]

    def kill(self):
        self.runs(__file__)[-1].kill()

    def _send(self, *call):
        self._process.stdin.write(msgspec.json.encode(call) + b"\n")
        self._process.stdin.flush()

    def _call(self, *call):
        self._send(*call)
        failure, result = msgspec.json.decode(self._process.stdout.readline())
        if failure:
            raise {each.__name__: each for each in (Blind, ActionFailed, HalfDone, TimeoutError)}[failure](result)
        return result


def serve(host, described):
    config = AgentConfig(host=host, gateways=[], state=Path("/run/agent-state"), machine=msgspec.json.decode(described))
    machine, _ = open_machine(config)
    answers, sys.stdout = sys.stdout, sys.stderr
    for line in sys.stdin:
        method, *arguments = msgspec.json.decode(line)
        if method == "act":
            arguments[1] = msgspec.convert(arguments[1], Tables)
        try:
            answer = "", getattr(machine, method)(*arguments)
        except (Blind, ActionFailed, HalfDone, TimeoutError) as error:
            answer = "Blind" if isinstance(error, Blind) else type(error).__name__, str(error)
        print(msgspec.json.encode(answer).decode(), file=answers, flush=True)


if __name__ == "__main__":
    serve(*sys.argv[1:])
