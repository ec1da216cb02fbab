"""Tenants change their groups at random after the dump. The repair opens nothing, and running ports lose nothing.

`ROLLCALL_SEEDS=FIRST:END` runs other seeds.
"""

import copy
import os
from dataclasses import replace
from itertools import product
from random import Random

import pytest

from rollcall.openstack.repair.work import Topic
from tests.open_bugs import bug
from tests.openstack.firewalls import HOSTS, POOL, Group, Neutron, Tenants, covered
from tests.openstack.simulated_repair import Database, export, repair, vm_of

SEEDS = range(*map(int, os.environ.get("ROLLCALL_SEEDS", "0:240").split(":")))
FOUND = (301, 355, 369, 543, 618, 959, 8488, 9379, 10307)  # Each of these has shown a fault.
FOUND_IN_A_SECOND = (507, 1665, 3342, 3573, 3951, 7626)


class Incident:
    def __init__(self, seed, folder, calls, *, is_hybrid=False):
        self.folder, self.random, self.is_hybrid = folder, Random(seed), is_hybrid
        self.tenants = Tenants(self.random, Neutron(), lags=calls and seed % 2 and not is_hybrid)
        self.tenants.begin()
        self.dumped = copy.deepcopy(self.tenants.cloud)
        self.database = Database(self.dumped)
        self.tenants.work(calls)
        self.lost = self.machines = self.tenants.cloud
        self.dark = HOSTS[0] if calls and seed % 3 == 0 else ""
        running = {name: port for name, port in self.lost.ports.items() if port.is_running}
        read = self.lost.reported_without_ipsets if is_hybrid else self.lost.reported
        self.reports = {name: read(port) for name, port in running.items()}
        self.flows = {name: self.lost.passed(self.lost.rules(it.groups), it.host) for name, it in running.items()}

    def repair(self):
        """Apply a repair that neither holds a host nor fails its verification, and return what neutron then has."""
        evidence = export(self.folder, self.database, self.machines, self.reports, self.dark, is_hybrid=self.is_hybrid)
        self.work = repair(self.database, evidence, self.machines)
        assert not self.work.stopped
        self.database.leap()
        self.database.apply(self.work.script)
        assert not repair(self.database, evidence, self.machines, is_verifying=True, leaps=2).stopped
        self.database.locked = set(self.work.doubts)
        return self.database.cloud(self.machines)

    def check_running_ports(self, now, truth, revoked=lambda _: set()):
        held = {
            peer for port in self.machines.ports.values() for it in (*port.ips, *port.pairs) for peer in covered(it)
        }
        for name, flows in self.flows.items():
            if self.machines.ports[name].host != self.dark:
                passed, meant = (each.passed(each.rules(each.ports[name].groups)) for each in (now, truth(name)))
                if self.is_hybrid:  # That has no rule for a port's own address.
                    passed, flows = (
                        {it for it in each if it[2] not in now.ports[name].ips} for each in (passed, flows)
                    )
                assert not passed - meant - flows, f"{name} gains"
                lost = flows - passed - revoked(name)
                assert not {each for each in lost if each[2] in held or each[2] not in POOL}, f"{name} loses"
                if not self.dark:  # No later port may be admitted just for its address.
                    free = set(self.database.pool()) - {
                        ip for port in (*now.ports.values(), *self.machines.ports.values()) for ip in port.ips
                    }
                    assert not {each for each in passed - meant if each[2] in free}, f"{name} would admit a stranger"

    def check_what_starts_later(self, now):
        """A stopped or spare port admits nobody whom the lost database shut out, and a new one no such outsider."""
        idle = {name for name in now.ports.keys() & self.lost.ports.keys() if name not in self.flows}
        ports = [(now.ports[it], self.lost.ports[it]) for it in idle if vm_of(it) not in self.work.doubts]
        cases = [(port.groups, was.groups, {*port.ips, *port.pairs}) for port, was in ports]
        cases += [({group}, {group}, ()) for group in now.groups.keys() & self.lost.groups.keys()]
        unseen = {it for name, port in now.ports.items() if self._is_unseen(name) for it in port.groups}
        for groups, meant, own in cases:
            for group in groups - unseen:
                for rule in now.rules([group]):
                    if rule.direction == "ingress" and (own or rule.remote != f"@{group}"):
                        more = now.passed([rule]) - self.lost.passed(self.lost.rules(meant))
                        more = {each for each in more if not any(each[2] in covered(it) for it in own)}
                        assert not more or self._shows(now, group, rule), f"{group} opens {rule}"

    def _is_unseen(self, name):
        """A port that the dump has on another host has more likely been deleted than moved there."""
        port = self.dumped.ports.get(name) or self.lost.ports.get(name)
        return self.dark and (port is None or port.host == self.dark)

    def _shows(self, now, group, rule):
        """Whether a running member passes all that, so that no host tells this cloud from one that kept the rule."""
        members = (name for name, port in now.ports.items() if group in port.groups and name in self.flows)
        return any(now.passed([rule]) <= self.flows[name] for name in members)


@pytest.mark.parametrize("seed", [*SEEDS, *FOUND])
def test_a_repair_opens_nothing_and_cuts_nothing(seed, tmp_path):
    incident = Incident(seed, tmp_path, calls=(3, 8, 8, 20, 20)[seed % 5])
    now = incident.repair()
    incident.check_running_ports(now, lambda _: incident.lost)
    incident.check_what_starts_later(now)


def repair_twice(incident, calls, *, is_only_held=False):
    """The other hosts follow the first repair, and tenants go on working. Then the dark host is back.

    Returns the isolated ports, and what neutron has after the first repair, after those calls, and after the second.
    """
    incident.dark = "" if is_only_held else incident.dark
    first, lost, tenants = incident.repair(), incident.lost, incident.tenants
    incident.dark = HOSTS[0] if is_only_held else incident.dark
    isolated = {name: port for name, port in lost.ports.items() if port.host == incident.dark}
    tenants.cloud, tenants.lags = copy.deepcopy(first), False
    tenants.frozen = {
        incident.dark,
        *isolated,
        *(name for name in first.ports if not lost.ports.get(name, first.ports[name]).host),
    }
    tenants.pool = [ip for ip in incident.database.pool() if all(ip not in it.ips for it in lost.ports.values())]
    tenants.work(calls)
    incident.database.follow(first, used := tenants.cloud)
    spare = {name: port for name, port in lost.ports.items() if not port.host}
    incident.machines = Neutron(ports={name: it for name, it in used.ports.items() if it.host} | spare | isolated)
    for name in incident.flows.keys() - isolated.keys():
        del incident.flows[name], incident.reports[name]
    for name, port in used.ports.items():
        if port.is_running and name not in isolated:
            incident.flows[name], incident.reports[name] = used.passed(used.rules(port.groups)), used.reported(port)
    incident.database.locked |= {vm_of(name) for name in isolated}
    incident.dark = ""
    return isolated, first, used, incident.repair()


@pytest.mark.parametrize("seed", [*(seed for seed in SEEDS if seed % 3 == 0), *FOUND_IN_A_SECOND])
def test_nor_does_a_second_once_a_dark_host_is_back(seed, tmp_path):
    incident = Incident(seed, tmp_path, calls=12)
    isolated, first, used, now = repair_twice(incident, calls=seed % 4)
    lost = incident.lost
    meant, revoked = with_additions(lost, first, used), with_revocations(lost, first, used)
    for name, port in isolated.items():
        for stand_in in (each for each in used.ports.values() if each.ips == port.ips):
            meant.ports[name].groups |= stand_in.groups - lost.groups.keys()
        used.ports[f"{name} then"] = replace(port, groups=port.groups & used.groups.keys())
    incident.check_running_ports(
        now,
        lambda name: meant if name in isolated else used,
        lambda name: passed_by(lost, name) - passed_by(revoked, name) if name in isolated else set(),
    )


def passed_by(cloud, port):
    return cloud.passed(cloud.rules(cloud.ports[port].groups))


def with_revocations(lost, first, used):
    """The lost database, without the rules and the members that tenants have taken away since the first repair."""
    left = copy.deepcopy(lost)
    for name in lost.groups.keys() & first.groups.keys():
        gone = first.groups[name].rules.keys() - used.groups.get(name, Group("")).rules.keys()
        left.groups[name].rules = {key: rule for key, rule in lost.groups[name].rules.items() if key not in gone}
        left.lagging["", name] = lost.members(name) - (first.members(name) - used.members(name))
    return left


@pytest.mark.parametrize(
    ("seed", "is_only_held"), [*product([*SEEDS[::3], 1260, 4530], [False]), *product(SEEDS[1::6], [True])]
)
def test_what_tenants_revoke_between_the_repairs_reaches_an_isolated_port(seed, is_only_held, tmp_path):
    """Unless a rule that only the lost database had passes it too."""
    incident = Incident(seed, tmp_path, calls=12)
    isolated, first, used, now = repair_twice(incident, calls=3 + seed % 4, is_only_held=is_only_held)
    left = with_revocations(incident.lost, first, used)
    for name in (name for name, port in isolated.items() if port.is_running and name in first.ports):
        assert passed_by(now, name).isdisjoint(passed_by(first, name) - passed_by(used, name) - passed_by(left, name))


def never_lost(lost, first, used):
    """The lost database, had tenants made the same calls on it. neutron deletes no group that has a port."""
    cloud = copy.deepcopy(replace(lost, lagging={}))
    for name, group in used.groups.items():
        had, rules = first.groups.get(name, Group("")).rules, cloud.groups.setdefault(name, Group("")).rules
        cloud.groups[name].rules = {key: rule for key, rule in rules.items() if key in group.rules or key not in had}
        cloud.groups[name].rules |= {key: rule for key, rule in group.rules.items() if key not in had}
    for name in first.ports.keys() - used.ports.keys():
        cloud.ports.pop(name, None)
    for name, port in used.ports.items():
        if name not in first.ports:
            cloud.ports[name] = port
            continue
        was = first.ports[name]
        for true in (it for key, it in cloud.ports.items() if key == name or (not was.host and it.ips == was.ips)):
            true.groups = true.groups - (was.groups - port.groups) | port.groups - (was.groups & lost.groups.keys())
            true.pairs = true.pairs - (was.pairs - port.pairs) | port.pairs - was.pairs
            true.ips = true.ips if port.ips == was.ips else port.ips
    return cloud


def unrevoked(lost, first, used):
    """What is left of the lost database, with no additions. A port that has left a group counts as in none."""
    cloud = never_lost(lost, first, used)
    for name, group in cloud.groups.items():
        group.rules = {key: it for key, it in group.rules.items() if key in lost.groups.get(name, Group("")).rules}
    cloud.ports = {name: port for name, port in cloud.ports.items() if name in lost.ports}
    for name, port in cloud.ports.items():
        true, has_left = lost.ports[name], name in first.ports and first.ports[name].groups - used.ports[name].groups
        port.groups &= set() if has_left else true.groups
        port.ips, port.pairs = [ip for ip in port.ips if ip in true.ips], port.pairs & true.pairs
    return cloud


def kept_and_lost(seed, folder):
    """What isolated ports keep that tenants have revoked, and what they lose that nobody has."""
    incident = Incident(seed, folder, calls=12)
    isolated, first, used, now = repair_twice(incident, calls=3 + seed % 4)
    most, least = never_lost(incident.lost, first, used), unrevoked(incident.lost, first, used)
    vacant = {*POOL} - {ip for port in incident.machines.ports.values() for ip in port.ips}
    kept, lost = set(), set()
    for name in (name for name, port in isolated.items() if port.is_running):
        passed = passed_by(now, name)
        kept |= {(name, *it) for it in passed & passed_by(incident.lost, name) - passed_by(most, name)}
        lost |= {(name, *it) for it in incident.flows[name] & passed_by(least, name) - passed if it[2] not in vacant}
    return kept, lost


OPEN = "revocation-misses-an-isolated-port"
# It had joined a group unseen; a rule's group had no known member; it is newer; a list is of another project's group.
KEPT = (9405, 12372, 12870, 11097, 12747, 10875, 11151, 12723, 9621, 13332)


@pytest.mark.parametrize("seed", [9000, 9234, *KEPT, bug(12981, OPEN), bug(17751, OPEN)])
def test_so_it_does_from_a_group_that_the_first_repair_did_not_know_it_to_be_in(seed, tmp_path):
    """The open cases: a group with just the usual egress, and a group of which no host had listed a member."""
    assert not kept_and_lost(seed, tmp_path)[0]


@pytest.mark.parametrize("seed", [*SEEDS[::6], *KEPT, bug(10911, OPEN)])
def test_an_isolated_port_loses_nothing_else(seed, tmp_path):
    """The open case: it had a rule from two groups, and the first repair knew only the one that loses it."""
    assert not kept_and_lost(seed, tmp_path)[1]


def test_the_report_names_a_rule_that_goes_with_a_group_which_the_port_only_seems_to_be_in(tmp_path):
    incident = Incident(12870, tmp_path, calls=12)
    repair_twice(incident, calls=5)
    (line,) = (each for each in incident.work.findings[Topic.LOST] if "loses its rule" in each)
    assert "for all traffic from 192.0.2.0/24 in IPv4" in line and "security group dd16" in line


@pytest.mark.parametrize("seed", SEEDS[::3])
def test_nor_under_iptables_without_ipsets_or_with_stopped_vms_old_flows(seed, tmp_path):
    incident = Incident(seed // 3, tmp_path, calls=12, is_hybrid=bool(seed % 2))
    for name, port in incident.lost.ports.items():
        if port.host and not port.is_running and not incident.is_hybrid:
            cloud = incident.dumped if name in incident.dumped.ports else incident.lost
            incident.reports[name] = cloud.reported(cloud.ports[name])
    now = incident.repair()
    incident.check_running_ports(now, lambda _: incident.lost)
    incident.check_what_starts_later(now)


def with_additions(lost, first, used):
    """What an isolated port is meant to have: the lost database, and all that tenants have added since."""
    meant = copy.deepcopy(lost)
    for name, group in used.groups.items():
        had = first.groups[name].rules if name in first.groups else {}
        rules = {key: rule for key, rule in group.rules.items() if key not in had}
        meant.groups.setdefault(name, Group(group.project)).rules |= rules
    for name, port in used.ports.items():  # Tenants may also name the groups that the first repair made.
        is_changed = port != first.ports.get(name)
        meant.ports[f"{name} now"] = port if is_changed else replace(port, groups=port.groups - lost.groups.keys())
    return meant


@pytest.mark.parametrize("seed", [*SEEDS[::8], 164, 174])
def test_running_ports_keep_their_groups_if_nothing_has_changed(seed, tmp_path):
    incident = Incident(seed, tmp_path, calls=0)
    now = incident.repair()
    for name in incident.flows:
        port, was = now.ports[name], incident.lost.ports[name]
        assert port == was and now.rules(port.groups) == incident.lost.rules(was.groups)
    for withheld in incident.work.withheld.values():
        incident.database.apply(withheld.script)
        incident.database.apply(withheld.script)
    back = incident.database.cloud(incident.lost)
    assert back.ports == incident.lost.ports and back.groups.items() >= incident.lost.groups.items()
