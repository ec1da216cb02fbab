from rollcall.common import config
from rollcall.replica.server import layout


def test_only_ports_that_ask_for_credentials_leave_loopback(tmp_path):
    site = layout.init(tmp_path, layout.place(["192.0.2.1", "192.0.2.2", "192.0.2.3"]), bind="0.0.0.0")
    servers = [config.load(site.server_config(number), config.ServerConfig) for number in range(3)]
    assert [server.listen_health for server in servers] == ["127.0.0.1:7405", "127.0.0.1:7415", "127.0.0.1:7425"]
    assert {server.listen_api for server in servers} == {"0.0.0.0:7400"}
