"""Some days of the panel's, and the plain libvirt machines that run what it has made."""

from pathlib import Path
from uuid import NAMESPACE_DNS, uuid5

from rollcall.model.tables import COLUMNS

HOSTS = {"hv1": "r1", "hv2": "r1", "hv3": "r2"}
BRIDGES = {"front": ("10.1.0.0/26", "2001:db8:1::/64"), "back": ("10.2.0.0/27",)}
AWKWARD = 'Zoë\'s "shop" \\! 🔴;\n\\.\n-- x'


def uuid_of(number):
    return str(uuid5(NAMESPACE_DNS, f"{number}.example.com"))


def row(table, *values, **attributes):
    return dict(zip(COLUMNS[table], map(str, values), strict=True)) | attributes


def create(app, number, host, bridge="front", customer="acme", label=None, mac=None):
    mac = f"52:54:00:00:00:{mac or number:02x}"
    return app.create(uuid_of(number), label or f"shop {number}", customer, host, bridge, mac, number % 3 + 1)


def first_day(app):
    """Servers 1 to 24. Every third is on hv3, and every other has a volume, with half its number."""
    app.install()
    for host, rack in HOSTS.items():
        app.add_node(host, rack)
    for bridge, ranges in BRIDGES.items():
        for cidr in ranges:
            app.add_subnet(bridge, cidr)
    for number in range(1, 25):
        server = create(app, number, f"hv{(number - 1) % 3 + 1}", "back" if number in (1, 2) else "front")
        if number % 2 == 0:
            app.add_volume(server, 10 + number)
    app.switch(23, "suspended")


def second_day(app):
    app.move(4, "hv2")
    app.resize(5, 8)
    app.switch(7, "stopped")
    app.delete(20)
    app.add_volume(create(app, 25, "hv1", customer="bolt"), 50)
    create(app, 26, "hv2")


def days_that_are_lost(app):
    app.move(8, "hv1")
    app.resize(10, 6)
    app.switch(11, "stopped")
    app.delete(13)
    app.delete(14)
    create(app, 27, "hv2", customer="crane", label=AWKWARD, mac=13)  # It gets the addresses of 13 too.
    app.add_volume(create(app, 28, "hv1", label="shop 14"), 5)
    app.attach(8, 17)
    create(app, 29, "hv3")
    create(app, 30, "hv1", "back")


def machines(app):
    """Returns each host's kind and tables. They know a VM by its UUID, a card by its MAC and a volume by its path."""
    found = {host: {"vms": [], "ports": [], "ips": [], "attachments": []} for host in HOSTS}
    for id, uuid, host, label, customer, cores, state in app.run(
        "SELECT s.id, uuid, hostname, label, c.name, cores, state FROM servers s JOIN nodes n ON n.id = node_id"
        " JOIN customers c ON c.id = customer_id JOIN server_specs ON server_id = s.id WHERE deleted_at IS NULL"
    ):
        tables, power = found[host], "running" if state == "running" else "stopped"
        tables["vms"].append(row("vms", uuid, host, label, customer, cores, cores * 1024, power, made_up="vm"))
        for nic, bridge, mac in app.run("SELECT id, bridge, mac FROM nics WHERE server_id = ?", id):
            port = f"{uuid}-{mac.replace(':', '')}"
            tables["ports"].append(row("ports", port, host, uuid, bridge, mac, made_up="port vm"))
            for (ip,) in app.run("SELECT address FROM addresses WHERE nic_id = ?", nic):
                subnet = f"{bridge}-v{6 if ':' in ip else 4}"
                tables["ips"].append(row("ips", subnet, ip, port, host, "false", made_up="port subnet"))
        for (path,) in app.run("SELECT path FROM volumes WHERE server_id = ?", id):
            disk = {"made_up": "vm volume", "source": path, "protocol": "block"}
            tables["attachments"].append(row("attachments", f"{uuid}-{Path(path).name}", uuid, host, **disk))
    stored = app.run("SELECT path, size_gb FROM volumes")
    volumes = [row("volumes", Path(path).name, "san", size, "", "false", source=path) for path, size in stored]
    return {host: ("hypervisor", tables) for host, tables in found.items()} | {"san": ("storage", {"volumes": volumes})}
