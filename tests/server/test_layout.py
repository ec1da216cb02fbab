from rollcall.common import config
from rollcall.replica.server import layout


def test_only_ports_that_ask_for_credentials_leave_loopback(tmp_path):
    site = layout.init(tmp_path, layout.place(["192.0.2.1", "192.0.2.2", "192.0.2.3"]), bind="0.0.0.0")
    servers = [config.load(site.server_config(number), config.ServerConfig) for number in range(3)]
    assert [server.listen_health for server in servers] == ["127.0.0.1:7405", "127.0.0.1:7415", "127.0.0.1:7425"]
    assert {server.listen_api for server in servers} == {"0.0.0.0:7400"}


def test_every_config_has_the_sites_name_after_the_replicas_addresses(tmp_path):
    hosts = ["192.0.2.1", "192.0.2.2", "192.0.2.3"]
    layout.init(tmp_path / "site", layout.place(hosts), dns_name="store.example.net")
    site = layout.Site.load(tmp_path / "site")
    agent = config.load(site.write_agent(tmp_path / "agent", "hv1"), config.AgentConfig)
    gateway = config.load(site.write_gateway(tmp_path / "gateway", "g", "0.0.0.0:7500"), config.GatewayConfig)
    for addresses in agent.gateways, gateway.stores, config.load(site.client_config(), config.ClientConfig).servers:
        port = config.split_address(addresses[0])[1]
        assert addresses == [f"{host}:{port}" for host in (*hosts, "store.example.net")]
