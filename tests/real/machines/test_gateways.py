"""How gateways tell a partition from an election and a restart, on a real network stack."""

import json

from rollcall.replica.server import layout
from tests.real.lab.nodes import Node, lab_folder, wait_for
from tests.real.machines.cluster import ROLLCALL

CUT_OFF = "cut off from most stores"


def test_only_the_gateway_on_the_small_side_of_a_partition_gives_up_early():
    here, folder = Node("controller", 1), lab_folder()
    nodes = [Node(f"s{number}", 20 + number).boot() for number in range(3)]
    site = layout.init(folder / "site", layout.place([node.address for node in nodes]), gateways=1)
    apart = site.write_gateway(folder / "gateway", "apart", f"{here.address}:7401", processes=1)

    def start_replicas():
        for number, node in enumerate(nodes):
            node.start("replica", *ROLLCALL, "server", "--config", site.server_config(number))

    def status_with(gateways):
        def ready():
            status = json.loads(here.run(*ROLLCALL, "status", "--json", "--config", site.client_config()))
            return status["gateways"] == gateways and status["replica"]["serving"] and status

        return wait_for(f"{gateways} gateways", ready)

    def gave_up():
        logs = {node: node.log("replica") for node in nodes} | {here: here.log("gateway")}
        return [node for node, log in logs.items() if CUT_OFF in log.read_text()]

    start_replicas()
    here.start("gateway", *ROLLCALL, "gateway", "--config", apart)
    status_with(4)
    for node in nodes:
        node.stop("replica")
    start_replicas()
    leader = nodes[status_with(4)["replica"]["leader"]]
    assert not gave_up()

    leader.cut()
    status_with(3)
    assert gave_up() == [leader]
    leader.heal()
    status_with(4)
    assert gave_up() == [leader]
    assert not any("refused a connection" in node.log("replica").read_text() for node in nodes)
