"""A cloud of plain libvirt hosts. Their rows come from domain XML, by the agent's own code."""

import csv
import io
import tarfile

import zstandard

from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.rows import Describer, Surroundings
from rollcall.model import blocks, requests
from rollcall.model.signed import Generation, sign
from rollcall.replica.facts import entries
from rollcall.replica.queries import lists, readings
from rollcall.replica.store import archive
from tests.ledger.desk import KEY, Desk, host_row, rows
from tests.machines.samples import DOMAIN, some_uuid
from tests.sim.truth import merged

HOSTS, SUBNET = ("a", "b"), "front-v4"
PLACES = rows(
    hosts=[host_row(name) for name in HOSTS], subnets=[{"subnet": SUBNET, "network": "front", "cidr": "10.0.0.0/24"}]
)


def uuid(number):
    return some_uuid("domain", number)


def mac(number):
    return f"52:54:00:7e:00:{number:02x}"


def card(number, pinned=False, interface=""):
    ip = f"<filterref filter='f'><parameter name='IP' value='10.0.0.{number}'/></filterref>" * pinned
    ovs = f"<virtualport type='openvswitch'><parameters interfaceid='{interface}'/></virtualport>" * bool(interface)
    return f"<interface type='bridge'><mac address='{mac(number)}'/><source bridge='br0'/>{ip}{ovs}</interface>"


def guest(number, host, devices=None, power="running", metadata="", **options):
    """Domain i-NUMBER, with one card unless `devices` say otherwise."""
    devices = card(number, **options) if devices is None else devices
    xml = DOMAIN.format(engine="qemu", name=f"i-{number}", vm=uuid(number), metadata=metadata, devices=devices)
    return Describer(host, {"br0": "front"}).describe(parse(xml, power), Surroundings()).tables


def listed(number, id=None, port=None, host="a", **more):
    """What the backup has of it."""
    id, name = id or uuid(number), f"port-{number}"
    sizes = {"vcpus": "1", "ram_mb": "64", "power": "running"}
    return rows(
        vms=[{"vm": id, "host": host, "name": f"shop-{number}", "project": "acme"} | sizes | more],
        ports=[{"port": name, "host": host, "vm": id, "network": "front", "mac": mac(number)} | (port or {})],
        ips=[{"subnet": SUBNET, "ip": f"10.0.0.{number}", "port": name}],
    )


def load(desk, *backup, name="b", places=PLACES, renamed=True):
    parts, signed = blocks.encode(merged(places, *backup)), sign(Generation(100, desk.world.state.store, 0), KEY)
    order = requests.Rebuild(generation=signed, backup=name, parts=len(parts), replace=True)
    desk.commit(entries.Begin(name, "operator", order))
    for number, part in enumerate(parts):
        desk.commit(entries.BackupPart(name, number, part))
    while renamed and desk.world.state.operator.chores:
        desk.carry_on()


def cloud(backup, backup_first=True, places=PLACES, **held):
    """`held` gives each host's rows. The operator has confirmed the roster and sealed the subnet."""
    desk = Desk(merged(places, backup) if backup_first else {}, roster=False)
    for host in dict.fromkeys([*HOSTS, *held]):
        desk.join(host, held.get(host, {}), made_up=True)
    if not backup_first:
        load(desk, backup, places=places)
    desk.decide(requests.Roster())
    desk.settle()
    desk.decide(requests.Seal())
    desk.roll_call()
    return desk


def fields(desk, kind, id, within=""):
    return readings.read(desk.world, requests.Ref(kind=kind, id=id, within=within)).fields


def states(desk, kind, **wanted):
    """By id, from the list, which must agree with a read of each."""
    found = lists.listing(desk.world, requests.Filter(kind=kind, **wanted)).readings
    for each in found:
        assert each == readings.read(desk.world, requests.Ref(kind=kind, id=each.id, within=each.within))
    return {each.id: each.state for each in found}


def exported(desk, table):
    archive.write(desk.world, file := io.BytesIO())
    file.seek(0)
    with tarfile.open(fileobj=zstandard.ZstdDecompressor().stream_reader(file), mode="r|") as tar:
        member = next(member for member in tar if member.name == f"{table}.csv")
        return list(csv.DictReader(io.StringIO(tar.extractfile(member).read().decode())))


def refusal(desk, name="new", **terms):
    """The code, or "" if the VM was created."""
    problem = desk.provision(name, **{"subnet": SUBNET} | terms).problem
    return problem.code if problem else ""
