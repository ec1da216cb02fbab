"""The faults of test_agent.py, with new VMs on Open vSwitch. Those have no filter, so their grants rest on a seal."""

from tests.real.machines.test_agent import check_faults_under_load


def test_every_answer_matches_the_domains_when_things_fail_under_load(hv1, hv2):
    check_faults_under_load(hv1, hv2, "sealed")
