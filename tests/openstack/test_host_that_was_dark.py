"""A host that an earlier repair could not see has missed the rules made since. It has missed no older one."""

import pytest

from rollcall.model.ids import LEAP
from rollcall.openstack.repair.work import derived_id
from tests.openstack.samples import dump_text
from tests.openstack.test_differences import ipv4
from tests.openstack.test_groups import left
from tests.openstack.test_kept_from_the_dump import add_rule, tcp_rule, with_rows
from tests.openstack.test_routers import with_row
from tests.openstack.test_understood import port_of, statements


def after_a_repair(export, revision):
    """steady is locked, and in a group with a rule that its host lacks."""
    text = with_rows(
        securitygroups="('p','web','web',900,1)",
        securitygroupportbindings=f"('{port_of(export, 'steady')}','web')",
        securitygrouprules=tcp_rule("web", 80, 80),
    )
    text = with_row(text, "standardattributes", f"901,'securitygrouprules',NULL,NULL,'',{revision}")
    lock = f"NULL,NULL,NULL,9000,'{export.vm('steady')}','rollcall_withheld','active ',0"
    return with_row(text, "instance_system_metadata", lock)


@pytest.mark.parametrize("is_older", [False, True])
def test_a_rule_that_was_deleted_before_the_loss_does_not_return(complete, repair, is_older):
    script, report = repair(complete, after_a_repair(complete, LEAP * is_older))
    assert left(script) == [[port_of(complete, "steady"), "web"]] * is_older
    assert ("will pass more" in report) != is_older


def test_a_stopped_vms_flows_confirm_no_rule_once_neutron_has_written_them_from_the_dump(complete, repair):
    add_rule(complete, "steady", "ingress,4,6,80,80,")
    complete.change("vms", {"name": "steady"}, power="stopped")
    assert statements(repair(complete, after_a_repair(complete, LEAP))[0], "DELETE", "`securitygrouprules`", "'r80'")


@pytest.mark.parametrize("is_member", [False, True])
def test_a_rule_for_an_unseen_member_ends_once_its_group_admits_it(complete, repair, is_member):
    ip, group = ipv4(complete, "holder")["ip"] if is_member else "10.9.9.9", derived_id("recovered")
    port = add_rule(complete, "steady", f"ingress,4,,,,{ip}")
    text = with_rows(
        securitygroups=f"('p','{group}','recovered',900,1)",
        securitygroupportbindings=f"('{port}','{group}')",
        securitygrouprules=f"('p','{derived_id('rule')}','{group}',NULL,'ingress','IPv4',NULL,NULL,NULL,'{ip}/32',9,NULL)",
    )
    assert left(repair(complete, text)[0]) == [[port, group]] * is_member


def test_a_lifted_lock_leaves_no_row_since_nova_reads_those_marked_deleted_too(complete, repair):
    script, _ = repair(complete, after_a_repair(complete, LEAP))
    notes = statements(script, "`instance_system_metadata`", complete.vm("steady"))
    assert {line.split()[0] for line in notes} == {"DELETE"} and "'locked_reason'" in "".join(notes)


def test_a_gone_members_pair_is_not_admitted_again_though_only_such_hosts_list_its_group(complete, repair):
    gone = port_of(complete, "doomed")
    text = with_row(dump_text(), "allowedaddresspairs", f"'{gone}','fa:16:3e:00:00:01','10.8.0.0/28'")
    for number, vm in enumerate(complete.rows("vms", state="live"), 9000):
        lock = f"NULL,NULL,NULL,{number},'{vm['vm']}','rollcall_withheld','active ',0"
        text = with_row(text, "instance_system_metadata", lock)
    script, _ = repair(complete, text)
    assert statements(script, "DELETE", "`securitygroupportbindings`", gone) and not left(script)
