"""Hypervisors learn their ports' bindings from one agent, which alone reads OVN's southbound database."""

import socket
from concurrent.futures import ThreadPoolExecutor

import psutil

from rollcall.agent.machines.network.relay import Relayed
from rollcall.agent.machines.network.southbound import Southbound
from rollcall.agent.machines.settings import Database
from tests.real.lab.nodes import wait_for
from tests.real.machines.remote import RemoteMachine
from tests.real.machines.test_network import NETWORK, A, B, ovn

__all__ = ["ovn"]

SWITCH = f"neutron-{NETWORK}"


def sure(reader, *ports):
    """The first answer that comes with no doubt."""

    def ask():
        bindings = reader.bindings(set(ports), 1)
        return not reader.trouble and [bindings]

    return wait_for("an answer", ask)[0]


def test_each_answer_has_every_earlier_change_as_the_database_itself_gives_it(ovn):
    address = f"tcp:{ovn.address}:6648"
    direct = Southbound(Database(database=f"tcp:{ovn.address}:6642"), "Port_Binding")
    readers, before = [Relayed(Database(database=address)) for _ in range(20)], None
    with RemoteMachine(ovn, "switch", {"type": "ovn", "relay": {"database": address}}) as machine:
        machine.whole()
        for change in (
            ("sync",),
            ("lsp-add", SWITCH, B.port, A.port, 5),
            ("lsp-set-addresses", B.port, f"{B.mac} {B.ip}"),
            ("lsp-set-port-security", A.port, f"{A.mac} {A.ip} 10.9.0.0/24"),
            ("set", "Logical_Switch_Port", A.port, "external_ids:neutron\\:security_group_ids=g1"),
            ("lsp-add", SWITCH, "uplink", "--", "lsp-set-type", "uplink", "localnet"),
            ("lsp-del", "uplink"),
            ("set", "Logical_Switch_Port", B.port, "parent_name=open"),
            ("lsp-del", A.port),
        ):
            ovn.run("ovn-nbctl", "--wait=sb", *change)
            with ThreadPoolExecutor(len(readers)) as pool:
                answers = list(pool.map(lambda reader: sure(reader, A.port), readers))
            assert answers == [sure(direct, A.port)] * len(readers) and answers[0] != before, change
            before = answers[0]
        assert sure(readers[0], "open").keys() == {"open", B.port}
        for rubbish in (b"{]\n", b'{"id":1,"method":"transact","params":[]}\n'):
            with socket.create_connection((ovn.address, 6648)) as connection:
                connection.sendall(rubbish)
                assert connection.recv(100) == b""
        assert sure(readers[1], "open").keys() == {"open", B.port}
        (relay,) = machine.runs("relay import")
        relay.kill()
        wait_for("its end", lambda: relay.status() == psutil.STATUS_ZOMBIE and relay.num_threads() == 1)
        assert readers[1].bindings({"open"}, 1) and readers[1].trouble
        machine.whole()
        assert sure(readers[1], "open").keys() == {"open", B.port}


def test_a_hypervisor_is_unsure_while_the_relay_or_the_database_is_away_and_a_stranger_learns_nothing(ovn, tmp_path):
    for step in ("init", "req+sign ovn", "req+sign stranger controller"):
        ovn.run("sh", "-c", f"cd {tmp_path} && ovs-pki --dir={tmp_path}/pki --log={tmp_path}/log {step}")

    def as_(name):
        files = {"private_key": f"{name}-privkey.pem", "certificate": f"{name}-cert.pem"}
        files["ca_cert"] = "pki/switchca/cacert.pem"
        return {"database": f"ssl:{ovn.address}:6648"} | {key: str(tmp_path / file) for key, file in files.items()}

    def is_unsure_after_a_change(ip):
        before = sure(reader, A.port)
        ovn.run("ovn-nbctl", "--wait=sb", "lsp-set-addresses", A.port, f"{A.mac} {ip}")
        return lambda: reader.bindings({A.port}, 1) == before and reader.trouble

    reader, source = Relayed(Database(**as_("ovn"))), {"type": "ovn", "relay": as_("ovn")}
    with RemoteMachine(ovn, "switch", source) as machine:
        machine.whole()
        is_unsure, server = is_unsure_after_a_change("10.1.0.71"), ovn.services["sb"].children()[0]
        server.suspend()
        assert is_unsure() and is_unsure()
        server.resume()
        assert sure(reader, A.port)[A.port].addresses == ["10.1.0.71"]
        stranger = Relayed(Database(**as_("stranger")))
        assert stranger.bindings({A.port}, 1) == {} and stranger.trouble
        is_unsure = is_unsure_after_a_change("10.1.0.72")
    assert is_unsure()
    with RemoteMachine(ovn, "switch", source) as machine:
        machine.whole()
        assert sure(reader, A.port)[A.port].addresses == ["10.1.0.72"]
        ovn.stop("sb")
        assert reader.bindings({A.port}, 1) and reader.trouble
