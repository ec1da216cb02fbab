"""Under the hybrid firewall, a port's allowed addresses are in the table that guards against ARP spoofing."""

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
