"""An agent vouches for a copy of real OVN's northbound database, until neutron changes anything there."""

import pytest

from rollcall.agent.machines import settings
from rollcall.agent.machines.network import northbound
from rollcall.agent.machines.network.ovn import Northbound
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


def test_a_switch_that_is_described_during_the_first_reading_follows_a_later_edit(ovn, monkeypatch):
    """Each switch's ports take two portions. The first to be described then gets another address."""
    for switch in range(4):
        ovn.run(
            "ovn-nbctl",
            "ls-add",
            f"s{switch}",
            "--",
            "set",
            "Logical_Switch",
            f"s{switch}",
            "other_config:subnet=10.9.0.0/24",
        )
        for port in (f"p{switch}a", f"p{switch}b"):
            entry = f"02:00:00:00:09:0{port[-1]} 10.9.0.{ord(port[-1])}"
            ovn.run("ovn-nbctl", "lsp-add", f"s{switch}", port, "--", "lsp-set-addresses", port, entry)
    ovn.run("ovn-nbctl", "--wait=sb", "sync")
    server = settings.Database(database=f"unix:{ovn.path('/run/ovn/ovnnb_db.sock')}")
    early, fresh = (Northbound("ovn", settings.Ovn(northbound=server, timeout_s=300)) for _ in range(2))
    describe, edited = early._describe_switch, []

    def describe_and_edit(mirror, switch):
        described = describe(mirror, switch)
        if not edited and switch["name"] in ("s0", "s1", "s2", "s3"):
            edited.append(len(mirror._wanted))
            ovn.run(
                "ovn-nbctl", "--wait=sb", "lsp-set-addresses", f"p{switch['name'][1]}a", "02:00:00:00:09:0a 10.9.0.7"
            )
        return described

    monkeypatch.setattr(northbound.ovsdb, "ROWS_PER_QUERY", 1)
    monkeypatch.setattr(northbound.ovsdb, "QUERIES_AHEAD", 1)
    monkeypatch.setattr(early, "_describe_switch", describe_and_edit)
    found, wanted = (sorted(each.read().tables["ips"]) for each in (early, fresh))
    assert edited[0] and found == wanted and "10.9.0.7" in {row[1] for row in found}
