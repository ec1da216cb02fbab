"""Run by Nautobot's Python: makes the changes of one day through its own models, and prints what then runs."""

import json
import sys
import uuid

import nautobot

nautobot.setup()

from django.contrib.contenttypes.models import ContentType  # noqa: E402
from nautobot.extras.models import Status  # noqa: E402
from nautobot.ipam import models as ipam  # noqa: E402
from nautobot.tenancy.models import Tenant  # noqa: E402
from nautobot.virtualization import models as virtual  # noqa: E402

ACTIVE = Status.objects.get(name="Active")


def made(model, **values):
    (row := model(**values)).validated_save()
    return row


def create(number, host, tenant="acme", name=""):
    owners = {"cluster": virtual.Cluster.objects.get(name=host), "tenant": Tenant.objects.get_or_create(name=tenant)[0]}
    about = {"id": uuid.UUID(int=number), "name": name or f"shop {number}", "vcpus": 2, "memory": 2048}
    vm, prefix = made(virtual.VirtualMachine, status=ACTIVE, **owners, **about), ipam.Prefix.objects.get()
    wiring = {"mac_address": f"52:54:00:00:0a:{number:02x}", "mode": "access", "untagged_vlan": prefix.vlan}
    card = made(virtual.VMInterface, virtual_machine=vm, name="eth0", status=ACTIVE, **wiring)
    vm.primary_ip4 = made(ipam.IPAddress, address=prefix.get_first_available_ip(), parent=prefix, status=ACTIVE)
    card.add_ip_addresses(vm.primary_ip4)
    vm.validated_save()


def change(number, **values):
    vm = virtual.VirtualMachine.objects.get(id=uuid.UUID(int=number))
    for name, value in values.items():
        setattr(vm, name, value)
    vm.validated_save()


def first():
    Status.objects.get(name="Reserved").content_types.add(ContentType.objects.get_for_model(ipam.IPAddressRange))
    kind = made(virtual.ClusterType, name="kvm")
    for host in ("hv1", "hv2", "hv3"):
        made(virtual.Cluster, name=host, cluster_type=kind)
    made(ipam.Prefix, prefix="192.0.2.0/26", status=ACTIVE, vlan=made(ipam.VLAN, name="front", vid=10, status=ACTIVE))
    for number in range(1, 19):
        create(number, f"hv{(number - 1) % 3 + 1}")


def second():
    create(19, "hv1", "bolt")
    change(1, vcpus=4, memory=8192)
    change(2, cluster=virtual.Cluster.objects.get(name="hv1"))
    change(4, status=Status.objects.get(name="Offline"))


def lost():
    create(20, "hv2", "crane'); --", "a\n\\.\n\\! $$ \N{LARGE RED CIRCLE}")
    create(21, "hv3")
    change(5, vcpus=1)


{"first": first, "second": second, "lost": lost, "none": str}[sys.argv[1]]()
for vm in virtual.VirtualMachine.objects.all():
    own = [str(vm.id), vm.cluster.name, vm.name, vm.tenant.name, vm.vcpus, vm.memory, vm.status.name]
    print(json.dumps([*own, str(vm.interfaces.get().mac_address).lower(), vm.primary_ip4.host]))
