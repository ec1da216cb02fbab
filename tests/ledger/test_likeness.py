"""A census against judging each resource alone, in ledgers where many resources are nearly alike.

It fails when a rule comes to read something that `likeness` does not know of.
"""

import os
from itertools import chain
from random import Random

import pytest

from rollcall.model import requests
from rollcall.model.tables import row_fields, row_key
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.facts.rows.volume_names import BY_VOLUME
from rollcall.replica.queries import census
from rollcall.replica.rules.moves import traces, tracker
from rollcall.replica.rules.verdicts import verdicts
from tests.ledger.desk import Desk, host_row, merged, rows, vm

HYPERVISORS = {"a": "r1", "b": "r1", "c": "r2", "d": "r2"}
RACKS = HYPERVISORS | {"sw1": "r1", "sw2": "r2", "st1": "r1", "st2": "r2"}
SUBNETS = [
    {
        "subnet": f"s{n}",
        "network": f"n{n}",
        "cidr": "10.0.0.0/24",
        "racks": racks,
        "registrar": by,
        "gateway_ip": "10.0.0.3",
    }
    for n, (racks, by) in enumerate([("", "sw1"), ("", "sw2"), ("r1", "sw1"), ("r2", ""), ("", ""), ("", "sw1")])
]
VMS = 60


class Night:
    """What each host holds is a dictionary of bundles. It reports the difference when it is asked to."""

    def __init__(self, seed, gaps=False, two_ids=False):
        self.dice, self.told, self._two_ids = Random(seed), {}, two_ids
        self.held = {host: {"self": self._own(host)} for host in RACKS}
        listed = [self._place(number) for number in range(VMS) if self.dice.random() < 0.8]
        hosts = rows(hosts=[host_row(*each) for each in RACKS.items()], subnets=SUBNETS)
        self.desk = Desk(merged(hosts, *(self._with_gaps(each) if gaps else each for each in listed)))
        for _ in range(VMS):
            self.change()
        for host in self.dice.sample(list(RACKS), len(RACKS) - self.dice.choice([1, 2] if gaps else [0, 0, 0, 1])):
            self.tell(host)
        self.desk.settle()

    def _with_gaps(self, tables):
        """Any optional column that places a thing may be empty, and any row missing."""
        fields = {table: [row_fields(table, row) for row in found] for table, found in tables.items()}
        for row in chain(*fields.values()):
            row.update({name: "" for name in ("host", "port") if name != next(iter(row)) and self.dice.random() < 0.5})
        return rows(**{table: found for table, found in fields.items() if self.dice.random() < 0.85})

    def _own(self, host):
        return rows(hosts=[host_row(host, RACKS[host])], subnets=[s for s in SUBNETS if s["registrar"] == host])

    def _place(self, number):
        """Returns what a backup would have of it."""
        dice, subnet, name = self.dice, SUBNETS[number % len(SUBNETS)], f"v{number}"
        host, ip, node = dice.choice(list(HYPERVISORS)), f"10.0.0.{2 + number % 53 // 6}", f"st{1 + number % 2}"
        power = dice.choice(["running"] * 4 + ["stopped", "migrating-in", "migrating-out"])
        disk = attached = stored = f"d{number % 57}"
        listed = {"volume": disk, "host": node}
        if self._two_ids and number % 3:
            listed["backend_id"] = f"image-{disk}"
            attached, stored = dice.choices([disk, listed["backend_id"]], k=2)
        self.held[host][name] = guest = vm(name, host, power, ip, subnet["subnet"], attached)
        self.held[node][f"{name} volume"] = rows(volumes=[{"volume": stored, "host": node}])
        export = {"volume": stored, "host": node, "client": host}
        self.held[node][f"{name} export {host}"] = rows(exports=[export])
        if by := subnet["registrar"]:
            port = f"{name}-port" if dice.random() < 0.9 else ""
            self.held[by][f"{name} binding"] = rows(
                ips=[{"subnet": subnet["subnet"], "ip": ip, "port": port, "host": by}]
            )
        return merged(guest, rows(volumes=[listed]))

    def change(self):
        dice, number = self.dice, self.dice.randrange(VMS)
        kept = dice.choice([0, 0, 0.5])
        for bundles in self.held.values() if dice.random() < 0.9 else ():
            for name in [name for name in bundles if name.split()[0] == f"v{number}"]:
                if " " not in name or dice.random() >= kept:
                    del bundles[name]
        if dice.random() < 0.4:
            self._place(number)

    def tell(self, host):
        now, desk = {t: set(found) for t, found in merged(*self.held[host].values()).items()}, self.desk
        if host not in desk.connections:
            desk.connect(host)
        before = self.told.get(host, {}) if desk.source(host).digest else {}
        added, removed = (
            {t: sorted(found - b.get(t, set())) for t, found in a.items()} for a, b in ((now, before), (before, now))
        )
        desk.report(host, added, removed, why=self.dice.choice(["", "deleted", "deleted", "migrated"]))
        self.told[host] = now

    def step(self):
        dice, desk = self.dice, self.desk
        luck, host, subnet = dice.random(), dice.choice(list(RACKS)), dice.choice(SUBNETS)["subnet"]
        if luck < 0.5:
            for _ in range(dice.randrange(12)):
                self.change()
            for each in list(desk.connections) if dice.random() < 0.6 else [host]:
                self.tell(each)
        elif luck < 0.8:
            desk.roll_call(*(each for each in desk.connections if luck < 0.72 or dice.random() < 0.7))
        elif luck < 0.87 and host in desk.connections:
            desk.cut(host)
        else:
            silent = [each for each in RACKS if each not in desk.connections]
            acts = [requests.Attest(hosts=silent), requests.Retire(hosts=silent[:1]), requests.Release(subnet=subnet)]
            acts += [requests.Release(subnet=subnet, ips=["10.0.0.4"]), requests.Abandon(vm=f"v{dice.randrange(VMS)}")]
            desk.decide(dice.choice(acts))


def check_traces(world):
    """The tracker has followed every step so far, and must agree with the rule."""
    names = [f"v{number}" for number in range(VMS)]
    traced = {name for name in names if traces.of(world, name)}
    waiting = {name for name in names if traces.holders_to_ask(world, name)}
    had = [traces.belongings(world, n) for n in names if n in traced | waiting or traces.is_flying(world, n)]
    rows_of = ((key[0], world.claims.current("ips", key)) for each in had for key in each["ips"])
    subnets = {subnet for subnet, found in rows_of if all(claim.role != "claim" for claim in found)}
    found = tracker.up_to_date(world)
    assert (found.vms, found.awaiting, set(found.subnets)) == (traced, waiting, subnets)


def check(world):
    check_traces(world)
    for table in JUDGED:
        taken, held = census.take(world, table), world.claims.at(table, range(world.claims.length(table)))
        found = {(taken.key(world, n), int(taken.claim[n]), int(taken.label[n])) for n in range(len(taken.label))}
        keys = {row_key(table, row) for row in (*(c.row for c in held), *world.backup.columns.rows(table, slice(None)))}
        expected = set()
        for key in {world.claims.names.own(table, key) for key in keys}:
            verdict = verdicts.judge(world, table, key)
            label = census.ONCE_PROVEN if verdict.proven else census.LABELS.index(verdict[:2])
            shown = [claim.number for claim in verdict.shown] or [-1] * (table not in BY_VOLUME or bool(verdict.backup))
            expected.update((key, number, label) for number in shown)
        for n in range(len(taken.label)) if table in BY_VOLUME else ():
            assert (taken.backup[n] >= 0) == bool(world.backup.find(table, taken.key(world, n)))
        assert found == expected and len(found) == len(taken.label), table


@pytest.mark.parametrize("seed", range(int(os.environ.get("ROLLCALL_SEEDS", "6"))))
@pytest.mark.parametrize(("gaps", "two_ids"), [(False, False), (True, False), (False, True)])
def test_every_entry_has_the_verdict_and_the_row_that_judging_it_alone_gives(seed, gaps, two_ids):
    night = Night(seed, gaps, two_ids)
    for _ in range(25):
        night.step()
        night.desk.read("vm", "any")
        if night.dice.random() < 0.3:
            tracker.of(night.desk.world).step()  # Entries come between its steps.
        else:
            check(night.desk.world)
