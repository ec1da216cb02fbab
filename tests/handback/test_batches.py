"""The leader's part of a hand-back, with agents that do exactly what each test says."""

from ipaddress import ip_network

import pytest

from rollcall.model import requests
from rollcall.model.members import pack
from rollcall.replica.decide import batches
from rollcall.replica.facts import entries
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.queries.queue import queue
from tests.handback.incident import Incident
from tests.ledger.desk import rows, vm


def passed(desk):
    prefix = "Released the daemons of "
    return [r.what.removeprefix(prefix).split(", ") for r in desk.state.audit.decisions if r.what.startswith(prefix)]


def in_second_batch(desk):
    desk.hand_back()
    return desk.work_until(lambda progress: len(progress.batch) > 1 and progress.watch_left_s).batch


def ordered(desk, name, host):
    request = desk.ask(name, host=host)
    desk.run(3, obey=False)
    assert desk.source(host).tasks
    return request


def test_batches_grow_and_the_store_returns_to_standby_with_its_audit_log():
    desk = Incident(22, {"st1": "cinder-volume", "st2": "cinder-volume"})
    earlier = list(desk.state.audit.decisions)
    desk.hand_back()
    assert desk.finish().stage == "open" and desk.state.stands_by and not desk.progress.left
    assert [len(batch) for batch in passed(desk)] == [1, 1, 1, 4, 16, 1] and passed(desk)[0] == ["st1"]
    assert sorted(desk.acts) == [("restart", host) for host in sorted(desk.daemons)]
    assert desk.state.audit.decisions[: len(earlier)] == earlier
    assert desk.provision("late").outcome == "refused"


def test_network_nodes_go_one_at_a_time():
    desk = Incident(0, dict.fromkeys(("sw1", "sw2", "sw3"), "neutron-dhcp-agent"))
    desk.hand_back()
    desk.finish()
    assert passed(desk) == [["sw1"], ["sw2"], ["sw3"]]


def test_closing_refuses_new_vms_and_lets_those_under_way_end():
    desk = Incident()
    request = ordered(desk, "early", "hv01")
    assert desk.release().code == "not-drained"
    assert desk.hand_back().code == "not-drained" and desk.progress.stage == "draining"
    desk.work_until(lambda progress: progress.stage == "closed")
    assert outcomes.outcome(desk.state, request).outcome == "created"
    assert desk.provision("late").problem.code == "handing-back"
    desk.decide(requests.Reopen())
    assert desk.provision("after").outcome == "created"


def test_a_request_behind_a_dark_host_is_named_and_never_goes_on():
    desk = Incident()
    request = ordered(desk, "stuck", "hv05")
    desk.cut("hv05")
    desk.hand_back()
    assert desk.progress.unsettled == [request.vm]
    desk.connect("hv05")
    assert desk.finish().left == {"hv05": "its daemons are held"}
    assert outcomes.outcome(desk.state, request).outcome == "refused" and ("create", "hv05") not in desk.acts


@pytest.mark.parametrize("restarts", [False, True])
def test_the_first_change_holds_the_batch_again_until_the_operator_has_seen_it(restarts):
    desk = Incident()
    batch = in_second_batch(desk)
    if restarts:
        desk.restart()
    desk.stop_vm(batch[1])
    stopped = desk.finish()
    assert stopped.stop.evidence == [f"{batch[1]}: vm on-{batch[1]}: power running -> stopped"]
    desk.work(30)
    assert desk.held == set(desk.daemons) - {"hv00"} and not stopped.unheld
    assert desk.release().code == "stopped" and "handback-stopped" in [item.id for item in queue(desk.world)]
    desk.release(despite=stopped.stop.index)
    assert desk.finish().stage == "open" and not desk.held
    assert [len(each) for each in passed(desk)] == [1, 1, 4]


def test_what_came_and_went_between_two_scans_is_a_change():
    desk = Incident()
    host = in_second_batch(desk)[0]
    desk.tell(host, passed=vm("visitor", host), why="deleted")
    assert "visitor" in desk.finish().stop.evidence[0]


@pytest.mark.parametrize("returns", [True, False])
def test_what_a_starting_daemon_builds_again_counts_only_if_it_stays_away(returns):
    desk, entry = (
        Incident(0, {"sw1": "neutron-dhcp-agent"}),
        rows(ips=[{"subnet": "s", "ip": "10.0.0.2", "host": "sw1"}]),
    )
    desk.tell("sw1", entry)
    desk.hand_back()
    desk.work(2)
    desk.tell("sw1", removed=entry)
    desk.work(30)
    assert desk.progress.stage == "releasing"
    desk.tell("sw1", entry if returns else {})
    assert desk.finish().stage == ("open" if returns else "stopped")


@pytest.mark.parametrize(("ip", "stage"), [("10.0.0.9", "open"), ("10.0.0.5", "stopped")])
def test_a_new_dhcp_entry_counts_only_if_a_guest_has_its_address(ip, stage):
    desk = Incident(1, {"sw1": "neutron-dhcp-agent"})
    desk.tell("hv00", vm("guest", "hv00", ip="10.0.0.5"))
    desk.hand_back()
    desk.work(2)
    desk.tell("sw1", rows(ips=[{"subnet": "s", "ip": ip, "host": "sw1", "witness": "true"}]))
    assert desk.finish().stage == stage


@pytest.mark.parametrize(
    ("more", "stage"),
    [("+10.0.0.9", "open"), ("+10.0.0.5", "stopped"), ("+10.0.0.0/8", "stopped"), (" ingress,4,6,22,22,", "stopped")]
    + [(f"+{pack([ip_network(ip)])}", stage) for ip, stage in (("10.0.0.9", "open"), ("10.0.0.5", "stopped"))],
)
def test_a_firewall_may_gain_only_members_that_no_guest_has(more, stage):
    def port(rules):
        return rows(ports=[{"port": "p", "host": "hv00", "firewall": f"egress,4,,,, ingress,4,,,,@self{rules}"}])

    desk = Incident(1)
    desk.tell("hv00", vm("guest", "hv00", ip="10.0.0.5"))
    desk.tell("hv00", port(""))
    desk.hand_back()
    desk.work(2)
    desk.tell("hv00", port(more), port(""))
    assert desk.finish().stage == stage


def test_a_rule_that_admits_nobody_may_come_and_go():
    def port(rules):
        return rows(ports=[{"port": "p", "host": "hv00", "firewall": "none", "memberless": rules}])

    desk = Incident(1)
    desk.tell("hv00", port("ingress,6,,,,@"))
    desk.hand_back()
    desk.work(2)
    desk.tell("hv00", port(""), port("ingress,6,,,,@"))
    assert desk.finish().stage == "open"


@pytest.mark.parametrize(("ceiling", "stage"), [("512", "open"), ("1024", "stopped")])
def test_a_balloon_may_move_and_its_ceiling_may_not(ceiling, stage):
    def guest(**sizes):
        return rows(vms=[{"vm": "ballooned", "host": "hv00"} | sizes])

    desk = Incident(1)
    desk.tell("hv00", guest(ram_mb="512"))
    desk.hand_back()
    desk.work(2)
    desk.tell("hv00", guest(ram_mb="300", max_ram_mb=ceiling), guest(ram_mb="512"))
    assert desk.finish().stage == stage


def test_a_vm_that_was_stopped_and_started_before_the_leader_looked_is_a_change():
    desk = Incident()
    host = in_second_batch(desk)[0]
    desk.judge = lambda: None
    desk.stop_vm(host)
    desk.tell(host, *({"vms": vm(f"on-{host}", host, power)["vms"]} for power in ("running", "stopped")))
    del desk.judge
    assert "running -> stopped" in desk.finish().stop.evidence[0]


def test_a_change_outside_the_batch_stops_nothing_unless_neutrons_server_is_in_it():
    desk = Incident()
    in_second_batch(desk)
    desk.stop_vm("hv00")
    assert desk.finish().stage == "open"
    desk = Incident(2, {"sw1": "neutron-server"})
    desk.hand_back()
    desk.work(2)
    desk.stop_vm("hv00")
    assert desk.finish().stop and "sw1" in desk.held


def test_silence_is_not_calm_and_the_host_is_held_when_it_returns():
    desk = Incident()
    host = in_second_batch(desk)[0]
    desk.cut(host)
    assert desk.finish().stop.evidence == [f"{host}: it does not answer"] and desk.progress.unheld == [host]
    desk.connect(host)
    desk.work(3)
    assert host in desk.held and not desk.progress.unheld


def test_a_change_during_an_agents_restart_is_seen():
    desk = Incident()
    host = in_second_batch(desk)[0]
    desk.cut(host)
    desk.work(20)
    desk.connect(host, boot="second")
    desk.stop_vm(host)
    assert "stopped" in desk.finish().stop.evidence[0] and host in desk.held


def test_an_order_that_died_with_its_agent_is_sent_again():
    desk = Incident(2)
    desk.deaf = {"hv00"}
    desk.hand_back()
    desk.work(5)
    desk.cut(desk.deaf.pop())
    desk.connect("hv00", boot="second")
    assert desk.finish().stage == "open" and not desk.held


def test_a_release_that_has_not_begun_is_dropped_at_a_stop():
    desk = Incident()
    desk.deaf = {"hv02"}
    desk.hand_back()
    desk.work_until(lambda progress: len(progress.batch) > 1)
    desk.stop_vm("hv01")
    desk.deaf = set()
    assert desk.finish().stop and ("restart", "hv02") not in desk.acts


def test_a_daemon_that_nothing_starts_anew_costs_one_host():
    desk = Incident()
    desk.dead = set(desk.daemons)
    desk.hand_back()
    assert "nothing has started nova-compute" in desk.finish().stop.evidence[0]
    assert {host for _, host in desk.acts} == {"hv00"}


def test_nor_does_one_pass_that_is_only_about_to_be_started():
    desk = Incident()
    desk.about["hv00"] = {"restarting": "nova-compute"}
    desk.hand_back()
    assert "nothing has started nova-compute" in desk.finish().stop.evidence[0]


def test_a_new_generation_stops_it_and_the_batch_is_watched_anew():
    desk = Incident()
    batch = in_second_batch(desk)
    desk.decide(requests.Epoch(generation=desk.next_generation()))
    desk.release(despite=desk.finish().stop.index)
    assert desk.finish().stage == "open" and set(batch) < {host for each in passed(desk) for host in each}


def test_dark_and_excepted_hosts_are_named_and_handed_back_later():
    desk = Incident(4, dark=["hv-unheard"])
    desk.cut("hv03")
    assert desk.hand_back(kept=["hv-misspelt"]).code == "no-such-host"
    desk.release(kept=["hv02"])
    held = dict.fromkeys(("hv02", "hv03"), "its daemons are held")
    assert desk.finish().left == held | {"hv-unheard": "it was never fenced"}
    for host in ("hv03", "hv-unheard"):
        desk.connect(host)
        desk.work(10)
        assert next(item for item in queue(desk.world) if item.id == "not-handed-back").commands
        assert host in desk.progress.left and desk.held == (held.keys() if host in held else set())
        desk.decide(requests.Close(generation=desk.next_generation()))
        desk.work(3)
        assert desk.provision(host).problem.code == "handing-back"
        desk.release()
        assert list(desk.finish().left) == ["hv-unheard"] * (host in held) and desk.state.stands_by


def test_a_host_that_falls_silent_before_its_turn_is_left():
    desk = Incident(2)
    desk.hand_back()
    desk.cut("hv01")
    desk.work(int(batches.PATIENCE_S) - 10)
    assert desk.progress.stage == "releasing"
    assert list(desk.finish().left) == ["hv01"] and desk.held == {"hv01"}


def test_told_to_stay_it_keeps_the_incident_open():
    desk = Incident(2)
    desk.hand_back(stay=True)
    assert desk.finish().stage == "released" and desk.progress.in_incident
    desk.release()
    assert desk.finish().stage == "open" and desk.state.stands_by


def test_a_second_incident_needs_a_new_generation_and_takes_no_old_word():
    desk = Incident(2, dark=["hv-off"])
    desk.decide(requests.Attest(hosts=["hv-off"]))
    desk.roll_call()
    desk.decide(requests.AddSubnet(subnet="added", network="m", cidr="10.9.0.0/24"))
    old = desk.state.epoch.signed
    desk.hand_back()
    desk.finish()
    desk.commit(entries.Begin("replayed", "operator", requests.Rebuild(generation=old, backup="b", parts=1)))
    assert desk.state.operator.decided["replayed"][1].code == "older-generation"
    desk.commit(entries.Begin("second", "operator", requests.Rebuild(generation=desk.next_generation(), backup="b")))
    desk.held = set(desk.daemons)
    desk.work(5)
    assert [desk.provision(name, subnet=name).outcome for name in ("s", "added")] == ["refused"] * 2
    desk.decide(requests.Roster())
    desk.decide(requests.Attest(hosts=["hv-off"]))
    desk.work(5)
    assert desk.provision("again").outcome == "created"


def test_a_watch_that_begins_just_before_a_tick_of_the_clock_is_not_cut_short():
    desk = Incident(1)
    desk.hand_back(watch_s=2)
    desk.now += 1
    desk.roll_call()
    desk.now += 0.9
    desk._obey("hv00", desk.source("hv00").tasks[0].order)
    began = desk.now
    while desk.progress.batch:
        desk.run(0.05, obey=False)
    assert desk.now - began >= 2


def crash(desk, host, down_s):
    desk.dead.add(host)
    desk.tell(host)
    desk.work(down_s)
    desk.dead.remove(host)
    desk.tell(host)


@pytest.mark.parametrize("down_s", [3, 30])
def test_a_daemon_that_was_down_gets_a_whole_watch(down_s):
    desk = Incident()
    desk.hand_back(watch_s=20)
    (host,) = desk.work_until(lambda progress: progress.watch_left_s).batch
    crash(desk, host, down_s)
    desk.work(19)
    assert not passed(desk)
    assert desk.finish().stage == "open"


def test_a_daemon_that_keeps_ending_is_held_again():
    desk = Incident()
    desk.hand_back(watch_s=20)
    for _ in range(batches.MOST_RESTARTS + 1):
        (host,) = desk.work_until(lambda progress: progress.watch_left_s).batch
        crash(desk, host, 2)
    assert "keep ending" in desk.finish().stop.why and host in desk.held and not passed(desk)


def test_a_link_that_was_down_for_a_moment_is_a_change():
    desk = Incident()
    host = in_second_batch(desk)[0]
    port = {"port": f"on-{host}-port", "host": host, "vm": f"on-{host}"}
    up, down = rows(ports=[port]), rows(ports=[port | {"link_down": "true"}])
    desk.tell(host, down, up)
    desk.tell(host, up, down)
    assert "link_down" in desk.finish().stop.evidence[0] and host in desk.held
