"""Under the hybrid firewall, a port's allowed addresses are in the table that guards against ARP spoofing."""

import pytest

from rollcall.agent.machines.network.ovs import Plug, Switch, SwitchView

MAC = "fa:16:3e:58:aa:2d"
FLOWS = """
 table=24, priority=2,arp,in_port=3,arp_spa=198.51.100.5 actions=resubmit(,25)
 table=24, priority=2,arp,in_port=3,arp_spa=10.244.0.0/16 actions=resubmit(,25)
"""


def test_a_range_is_read_under_the_hybrid_firewall(monkeypatch):
    monkeypatch.setattr(Switch, "_flows", lambda _, bridge, table: FLOWS if table == 24 else "")
    plug = Plug("qvo1", "br-int", False, 3, 7, "port", "vm", MAC, "network", {})
    Switch("unix:unused.sock", 1).read_allowed(SwitchView(plugs=[plug]))
    assert plug.ranges == f"10.244.0.0/16,{MAC}"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-hybrid-firewall-hides-pairs.md")
def test_a_pairs_own_mac_is_read_under_the_hybrid_firewall(monkeypatch):
    other = "00:00:5e:00:01:33"
    flows = {
        24: FLOWS + " table=24, priority=2,arp,in_port=3,arp_spa=198.51.100.29 actions=resubmit(,25)\n",
        25: "".join(f" table=25, priority=2,in_port=3,dl_src={mac} actions=resubmit(,30)\n" for mac in (MAC, other)),
    }
    monkeypatch.setattr(Switch, "_flows", lambda _, bridge, table: flows.get(table, ""))
    plug = Plug("qvo1", "br-int", False, 3, 7, "port", "vm", MAC, "network", {})
    Switch("unix:unused.sock", 1).read_allowed(SwitchView(plugs=[plug]))
    assert (other, "198.51.100.29") in plug.allowed
