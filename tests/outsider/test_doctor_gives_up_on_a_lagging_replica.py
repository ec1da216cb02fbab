"""See journal/bugs/doctor-gives-up-on-a-lagging-replica.md."""

import contextlib
import json
import resource
import socket

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.outsider.test_override_on_slow_links import LOG_PORT, SlowLinks
from tests.outsider.test_sick_disk_blocks_restart import decides, view

LARGEST_BYTES = 4000


class NarrowLinks(SlowLinks):
    """As with a wrong MTU, a connection to `narrow_port` carries nothing from its first large message on."""

    narrow_port = 0

    def _pump(self, source, sink):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            port, is_stuck = sink.getpeername()[1], False
            while data := source.recv(1 << 18):
                is_stuck |= port == self.narrow_port and len(data) > LARGEST_BYTES
                if not is_stuck:
                    sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def test_doctor_says_what_a_follower_waits_for_whose_link_passes_no_entries(tmp_path):
    """In the control its disk is full instead, so it waits too, but its store keeps up."""
    with Cloud(tmp_path) as cloud, NarrowLinks(cloud) as links:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.ready()
            leader = cloud.leader()
            sick = (leader + 1) % 3
            port, cause = cloud.port + 10 * sick, "a working disk" if CONTROL else "MTU"
            if CONTROL:
                cloud.parts(sick, "rollcall-log")[0].rlimit(resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
            else:
                links.narrow_port = port + LOG_PORT
            until(lambda: decides(cloud, leader, act="revoke", serials=["a" * 38] * 1000))
            until(lambda: cause in view(cloud, sick).get("waiting_for", ""))
            findings = json.loads(cloud.cli("doctor", "--json", codes=(1,)))
        said = next(each["detail"] for each in findings if each["subject"] == f"127.0.0.1:{port}")
        assert cause in said, said
