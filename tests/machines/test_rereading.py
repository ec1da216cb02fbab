"""What an agent keeps between scans, after an operator's roll call."""

from rollcall.agent.machines import settings
from rollcall.agent.machines.hypervisor.surroundings import Surveyor
from rollcall.agent.machines.network.ovs import Plug, Switch, SwitchView

MAC = "fa:16:3e:58:aa:2d"


def test_a_revoked_rule_is_gone_at_the_next_scan(monkeypatch):
    rules = {3: "granted"}
    monkeypatch.setattr(Switch, "_flows", lambda _, bridge, table: f" table={table}, priority=0 actions=drop\n")
    monkeypatch.setattr(Switch, "_rules_in_flows", lambda *_: dict(rules))
    plug = Plug("tap1", "br-int", False, 3, None, "port", "vm", MAC, "network", {})
    monkeypatch.setattr(Surveyor, "switch", lambda _: SwitchView(plugs=[plug]))
    surveyor = Surveyor(settings.Libvirt())

    def read():
        return surveyor.survey([]).switch.plugs[0].firewall

    assert read() == "granted"
    rules[3] = "revoked"
    surveyor.forget_rules()
    assert read() == "revoked"
