"""The operator's word on a host outlasts a power cut, but not a history that may have taken it back."""

import pytest

from rollcall.model import requests
from tests.sim.restores import copy_of_store, roll_back
from tests.sim.stage import rebuilt, refusal

IP = "10.0.0.5"
each_word = pytest.mark.parametrize("word", [requests.Attest, requests.Retire])


def without_hv1(word):
    sim = rebuilt()
    sim.agents["hv1"].kill()
    sim.clock.run(12)
    assert sim.decide(word(hosts=["hv1"])).count == 1
    sim.clock.run(12)
    return sim


def restart_agents(sim, wiped):
    for agent in (agent for agent in sim.agents.values() if agent.life):
        agent.kill()
        if wiped:
            agent.swap_disk(None)
        agent.start()


@each_word
@pytest.mark.parametrize("cuts", [1, 2])
def test_it_counts_again_after_a_power_cut(word, cuts):
    sim = without_hv1(word)
    if word is requests.Retire:
        sim.destroyed.add("hv1")
    for _ in range(cuts):
        for replica in sim.replicas:
            replica.kill(power_loss=True)
        restart_agents(sim, wiped=False)
        for replica in sim.replicas:
            replica.start()
        sim.wait("a quorum", sim.recovery.is_serving, step=0.01)
    sim.clock.run(15)
    assert sim.provision(ip=IP).outcome == "created"


@each_word
@pytest.mark.parametrize("agents", ["lose their disks", "restart", "object", "obey an early advance"])
def test_but_not_if_a_lost_history_gave_that_host_an_address(word, agents):
    sim = without_hv1(word)
    copy = copy_of_store(sim)
    sim.agents["hv1"].start()
    sim.clock.run(6)
    sim.decide(requests.Readmit(hosts=["hv1"]))
    assert sim.provision(host="hv1", ip=IP).outcome == "created"
    sim.agents["hv1"].kill()
    sim.cut(*sim.agents)
    if agents in ("lose their disks", "restart"):
        restart_agents(sim, wiped=agents != "restart")
    roll_back(sim, *copy)
    for step in (
        ["advance", "heal"] if agents == "obey an early advance" else ["heal", *["advance"] * (agents == "object")]
    ):
        sim.clock.run(5)
        sim.network.heal() if step == "heal" else sim.operator.epoch(advance=True)
    sim.clock.run(15)
    for host in filter(sim.forgetting.has_forgotten, sim.agents):  # So that only the word on hv1 is in doubt.
        assert sim.decide(requests.Abandon(vm=host)).count == 1
    assert refusal(sim, ip=IP) == ("rolled-back" if agents == "restart" else "subnet-blocked")
    if agents != "restart":
        offered = "rollcall attest --host hv1" if word is requests.Attest else "rollcall roster confirm"
        assert any(offered in item.commands for item in sim.reader().queue())
        sim.promises.owed.false_word("hv1")
        sim.decide(word(hosts=["hv1"]) if word is requests.Attest else requests.Roster())
        sim.clock.run(12)
        assert sim.provision("", ip="10.0.0.6").outcome == "created"


@each_word
def test_hosts_that_were_off_throughout_vouch_for_nothing(word):
    sim = without_hv1(word)
    told, *off = [agent for agent in sim.agents.values() if agent.life]
    for agent in off:
        agent.kill()
    sim.clock.run(12)
    copy = copy_of_store(sim)
    told.kill()
    roll_back(sim, *copy)
    for agent in off:
        agent.start()
    sim.clock.run(20)
    if word is requests.Attest:
        assert not sim.reader().hosts()["hv1"].attested
    else:
        assert any("rollcall roster confirm" in item.commands for item in sim.reader().queue())
        sim.destroyed.add("hv1")
    told.start()
    sim.clock.run(15)
    assert sim.provision(ip=IP).outcome == "created"


@each_word
@pytest.mark.parametrize("word_on_them", [None, requests.Attest, requests.Retire])
def test_a_host_that_is_taken_back_waits_for_a_witness(word, word_on_them):
    sim = without_hv1(word)
    witnesses = [agent for agent in sim.agents.values() if agent.life]
    for agent in witnesses:
        agent.kill()
    sim.clock.run(12)
    sim.agents["hv1"].start()
    sim.clock.run(6)
    sim.decide(requests.Readmit(hosts=["hv1"]))
    if word_on_them:
        assert sim.decide(word_on_them(hosts=[agent.host for agent in witnesses])).count == len(witnesses)
        sim.clock.run(12)
    sim.operator.add_subnet(subnet="new", network="m", cidr="10.9.0.0/24")
    sim.clock.run(2)
    assert refusal(sim, "", host="hv1", subnet="new") == "host-slow"
    for agent in witnesses:
        agent.start()
    sim.clock.run(12)
    assert sim.provision("", host="hv1", subnet="new").outcome == "created"


def test_a_host_that_dies_in_a_power_cut_costs_the_operators_word_only_once():
    def power_cut():
        for replica in sim.replicas:
            replica.kill(power_loss=True)
        for replica in sim.replicas:
            replica.start()
        sim.clock.run(20)

    sim = without_hv1(requests.Attest)
    sim.agents["hv2"].kill()
    power_cut()
    assert not sim.reader().hosts()["hv1"].attested
    sim.decide(requests.Attest(hosts=["hv1", "hv2"]))
    power_cut()
    assert sim.reader().hosts()["hv1"].attested
