"""The example panel loses its database on real libvirt hosts, of which one is dark, and creates a VM again."""

import contextlib

from examples.panel import story
from examples.panel.panel import Panel
from examples.panel.story import uuid_of
from tests.machines.samples import DOMAIN
from tests.maps import hosting, servers
from tests.real.lab.nodes import CommandFailed, wait_for
from tests.real.machines import plain
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh

STATES = "SELECT uuid, state FROM servers WHERE deleted_at IS NULL"


def create(app, node, number, *, has_disk=False):
    """Makes a server in the panel, and a domain that knows none of the panel's ids."""
    server = story.create(app, number, node.name)
    app.run("UPDATE server_specs SET cores = 1, memory_kb = 65536, cpu_shares = 100 WHERE server_id = ?", server)
    app.move(server, node.name)  # Which sums the sizes anew.
    ((ip,),) = app.run("SELECT address FROM addresses JOIN nics c ON c.id = nic_id WHERE server_id = ?", server)
    devices = plain.card(number, ip)
    if has_disk:
        source = f"<source dev='/dev/san/volume-{app.add_volume(server, 1)}'/>"
        devices += f"<disk type='block'><driver type='raw'/>{source}<target dev='vdb'/></disk>"
        app.switch(server, "stopped")
    xml = DOMAIN.format(engine="qemu", name=f"kvm{number}", vm=uuid_of(number), metadata="", devices=devices)
    virsh(node, "define", "/dev/stdin", input=xml)
    if not has_disk:
        virsh(node, "start", f"kvm{number}")
    return ip


def test_from_a_stale_dump_to_the_panels_next_vm(hv1, hv2):
    source = {"type": "libvirt", "networks": {"br-front": "front"}}
    site = Site({node: {"kind": "hypervisor", "sources": [source]} for node in (hv1, hv2)})
    folder = site.folder
    with servers.server("sqlite", folder / "lost") as lost, servers.server("sqlite", folder / "new") as new:
        (app := Panel(lost.url)).install()
        app.add_subnet("front", "10.1.0.0/26")
        for node in (hv1, hv2):
            plain.wire(node)
            app.add_node(node.name, "r1")
        used = [create(app, hv1, 1), create(app, hv1, 2, has_disk=True), create(app, hv1, 3), create(app, hv2, 4)]
        map = hosting.map_for("sqlite", folder, "\nUNION ALL SELECT 'san', 'storage', 'r1'", "", "'san' AS host, ", "")
        given = "--map", map, "--dump", lost.dump(folder / "nightly.sql")

        for number in range(3):
            site.start_replica(number)
        for node in (hv1, hv2):
            site.start_agent(node)
        try:
            wait_for("the store", lambda: site.ask("status")["gateways"] == 3)
            site.run("standby", *given)
            site.wait_until_covered()
            with contextlib.suppress(CommandFailed):  # No agent lists the volume.
                site.run("readiness", *given, "--judge", hosting.judge_in(folder))
            assert (trial := site.ask("status")["trial"])["verified"], trial

            hv2.stop("agent")
            virsh(hv1, "destroy", "kvm3")
            used += [create(app, hv1, 5), create(app, hv1, 6, has_disk=True), create(app, hv2, 7)]
            site.run("rebuild", *given)
            site.run("roster", "confirm")
            site.run("subnet", "add", "fresh", "--network", "front", "--cidr", "10.1.1.0/28")
            site.run("export", *given, "--verify", "--out", folder / "repair")
            new.must(folder / "nightly.sql")
            new.must(folder / "repair/verified.sql")
            site.run("handback", "--repair", folder / "repair", "--watch", 0, "--out", folder / "back", *new.options)
        finally:
            hv1.stop("agent")
            site.controller.halt()

        states = dict((repaired := Panel(new.url)).run(STATES))
        expected = {1: "running", 2: "stopped", 3: "stopped", 4: "held", 5: "running", 6: "stopped"}
        assert states == {uuid_of(number): state for number, state in expected.items()}, (
            folder / "repair/report.txt"
        ).read_text()
        disks = "SELECT path, uuid FROM volumes JOIN servers s ON s.id = server_id"
        assert sorted(repaired.run(disks)) == sorted(app.run(disks))
        assert create(repaired, hv1, 8) not in used
