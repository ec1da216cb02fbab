"""An agent vouches for a copy of real OVN's northbound database, until neutron changes anything there."""

import pytest

from rollcall.model.errors import BadInput
from rollcall.openstack.ovn.running import Running
from tests.real.machines.remote import RemoteMachine
from tests.real.machines.test_network import A, one, ovn

__all__ = ["ovn"]

REVISION = 'external_ids:"neutron:revision_number"'


def test_the_digest_follows_each_edit_and_is_that_of_any_kind_of_copy(ovn, tmp_path):
    copy, seen = tmp_path / "northbound.db", []
    with RemoteMachine(ovn, "switch", {"type": "ovn"}) as machine:
        for edit in (
            ("set", "Logical_Switch_Port", A.port, f"{REVISION}=1"),
            ("create", "Load_Balancer", "name=door", 'external_ids:"neutron:fip_id"=door'),
            ("set", "Load_Balancer", "door", 'vips={"192.0.2.9:80"="192.0.2.8:80"}'),
            ("set", "Logical_Switch_Port", A.port, f"{REVISION}=2"),
            ("lb-del", "door"),
        ):
            ovn.run("ovn-nbctl", *edit)
            copy.write_text(ovn.run("ovsdb-client", "backup", "unix:/run/ovn/ovnnb_db.sock"))
            seen.append(one(machine.whole(), "hosts")["northbound"])
            assert seen[-1] == Running(copy).digest
    assert len(set(seen)) == 5
    ovn.run("ovsdb-tool", "transact", copy, '["OVN_Northbound",{"op":"insert","table":"DNS","row":{}}]')
    with pytest.raises(BadInput, match="ovsdb-tool compact"):
        Running(copy)
    ovn.run("ovsdb-tool", "compact", copy)
    assert Running(copy).digest == seen[-1]
