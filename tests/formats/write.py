"""Writes this version's disk formats to tests/formats/VERSION: `python -m tests.formats.write`.

Run it once for each release. Never run it again for a released version, whose files later versions must go on opening.
"""

import io
from collections import deque
from pathlib import Path

from rollcall import __version__
from rollcall.agent.core.memory import Memory
from rollcall.agent.memory import write_memory
from rollcall.client.plans import PlanFile
from rollcall.model import requests
from rollcall.model.protocol import agent, gateway, leases
from rollcall.model.signed import Generation, sign
from rollcall.replica.facts import entries
from rollcall.replica.formats import snapshot
from rollcall.replica.log import revoked
from rollcall.replica.log.core.disk import Adopt, Save, State, Trim, Write
from rollcall.replica.log.core.messages import STAMP_BITS, Record
from rollcall.replica.log.core.tuning import Tuning
from rollcall.replica.log.folder import RealFolder
from rollcall.replica.log.storage import Storage
from rollcall.replica.queries import plans
from tests.ledger.desk import KEY, Desk, host_row, merged, rows, vm

CLUSTER = "formats"
STAMP = 1 << STAMP_BITS | 7
LABELS = 'naïve "web", <1>'


def must(desk, what):
    result = desk.decide(what)
    if not hasattr(result, "summary"):
        raise RuntimeError(f"{what} was refused: {result}")
    desk.roll_call()


def begin():
    backup = rows(
        hosts=[host_row("a"), host_row("b")],
        subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}],
        vms=[{"vm": "web", "host": "b", "labels": LABELS}],
    )
    desk = Desk(merged(backup, vm("gone", "b", ip="10.0.0.3")))
    volume = rows(volumes=[{"volume": "disk", "host": "st", "size_gb": "40"}])
    desk.join("a", vm("web", "a", ip="10.0.0.5", volume="disk"))
    desk.join("b")
    desk.join("st", volume, rows(exports=[{"volume": "disk", "host": "st", "client": "a"}]))
    desk.settle()
    return desk


def make_decisions(desk, n):
    must(desk, requests.Roster(hosts=[host_row(f"{name}{n}", "r2") for name in ("off", "lost")]))
    must(desk, requests.Attest(hosts=[f"off{n}"]))
    must(desk, requests.Readmit(hosts=[f"off{n}"]))
    must(desk, requests.Retire(hosts=[f"off{n}", f"lost{n}"], racks=["r2"]))
    must(desk, requests.AddSubnet(subnet=f"added{n}", network="n", cidr=f"10.{n}.0.0/24"))
    must(desk, requests.Release(subnet="s"))
    must(desk, requests.Seal(subnets=["s"]))
    must(desk, requests.Epoch(generation=sign(Generation(100, desk.world.state.store, n), KEY)))
    must(desk, requests.RollCall())
    revoke = requests.Decision(id=f"revoke{n}", what=requests.Revoke(serials=[f"bad{n}"]), why=f"leaver {n}")
    desk.commit(entries.ByClient("1f", revoke.id, entries.Decide("night-shift", revoke)))


def change_vms(desk, n):
    desk.provision(f"made{n}", vm=f"made{n}", ip=f"10.0.0.{10 + n}", host="b")
    desk.provision(f"refused{n}", ip="10.0.0.5")
    desk.report("a", passed=vm(f"left{n}", "a"), why="migrated")
    desk.roll_call()
    must(desk, requests.Abandon(vm=f"left{n}"))
    for host in "ab":
        desk.report(
            host, merged(vm(f"split{n}", host), vm(f"mended{n}", host, "running" if host == "a" else "stopped"))
        )
    goal = requests.Goal(goal="resolve", ref=requests.Ref(kind="vm", id=f"mended{n}"), keep="a")
    plan = PlanFile(plan=plans.draft(desk.world, goal))
    plan.approve(KEY, expires_at=3600)
    must(desk, requests.Apply(approvals=plan.approvals))
    done = [agent.Outcome(task.order.id, True) for task in desk.source("b").tasks]
    zombie = [agent.Rejection(desk.now, f"zombie{n}", 7, "delete", "web", "older-generation", 3)]
    desk.report("b", removed=vm(f"mended{n}", "b", "stopped"), why="deleted", outcomes=done, rejections=zombie)


def have_trouble(desk, n):
    host = f"sw{n}"
    desk.join(host)
    desk.send(gateway.Quiet(desk.connections[host], True), gateway.Quiet(desk.connections[host], False))
    desk.say(host, agent.ChallengeReply(1))
    desk.say(host, agent.Blinded("ovsdb is down"))
    desk.cut(host)
    desk.connect(host)
    desk.say(host, agent.Declined(desk.source(host).session, "bad-signature", 0))
    desk.cut(host)
    desk.join(host)
    desk.send(gateway.Turned(f"agent/stray{n}", "another host's name"))
    desk.commit(gateway.Turned(f"read/nosy{n}", "wrong role"))
    desk.commit(gateway.Renew(f"dead{n}", 1, agent.Position()))
    desk.commit(gateway.Probe("g", n))
    desk._append("member", leases.encode(leases.Holders(0, ["g"])))
    desk.commit(entries.Withdraw(100, f"added{n}", "reach", f"a claim from outside {n}"))
    desk.forget(n)
    desk._append("member", b"")
    desk._append("lead", b"nonce-%d" % (n + 1))


def live_through(desk, n):
    make_decisions(desk, n)
    change_vms(desk, n)
    have_trouble(desk, n)
    desk.settle()


def write_store(data, desk, ledger=None, index=0):
    storage = Storage(RealFolder(data / "log"), 0, 1, Tuning())
    records = [Record(STAMP, entry.kind, entry.data) for entry in desk.log]
    storage.perform(deque([Save(State(CLUSTER, 0, 1, term=1, vote=0)), Write(1, records)]))
    if ledger:
        (data / "ledger").write_bytes(ledger)
        taken = storage.snapshots.adopt(Adopt(index, STAMP, str(data / "ledger")))
        storage.perform(deque([Trim(taken, index, [])]))
    revoked.add(data, desk.world.state.epoch.revoked)


def write(folder):
    """The same history twice: as entries alone, and with its first half in a snapshot."""
    desk, ledger = begin(), io.BytesIO()
    order = [entry.data for entry in desk.log[2:6] if not isinstance(entries.decode(entry.data)[1], entries.Judged)]
    live_through(desk, 1)
    snapshot.write(desk.world, ledger)
    index = desk.world.state.index
    for data in order:  # As when `rebuild` is run again.
        desk._append("data", data)
    live_through(desk, 2)

    folder.mkdir()  # Never over a release's files.
    write_store(folder / "store-entries", desk)
    write_store(folder / "store-snapshot", desk, ledger.getvalue(), index)
    write_memory(folder / "agent", Memory(100, desk.world.state.store, agent.Position(9, b"nonce-1"), term=1))


if __name__ == "__main__":
    write(Path(__file__).parent / __version__)
