"""An estate's rows in the databases of nova, placement and cinder."""

import json

from benchmarks.recovery import sample
from benchmarks.recovery.estate import derived
from benchmarks.recovery.network_rows import DNS_SERVER, OVS_DETAILS
from benchmarks.recovery.sample import ATTACHMENT, HOST, POOL, PROJECT, VM, VOLUME

VOLUME_TYPE = derived("volume", "type")
_DETAILS = {"port_filter": True, "connectivity": "l2", "bridge_name": "br-int", "datapath_type": "netdev"}


def tables(estate):
    """For each table, which of the sample's rows are its patterns, and what each use of them changes."""
    hosts, vms = estate.hypervisors, estate.vms
    attached = [vm for vm in vms if vm.volume]

    def of_hosts(row, like=f"'{HOST}'"):
        return like, ({HOST: host.name} | row(host) for host in hosts)

    def of_vms(row=lambda _: {}, like=VM, among=vms):
        return like, (_words(vm) | row(vm) for vm in among)

    return {
        "nova.services": of_hosts(lambda host: {"id": host.number, "uuid": derived(host.id, "service")}),
        "nova.compute_nodes": of_hosts(
            lambda host: {"id": host.number, "service_id": host.number, "uuid": host.id, "host_ip": host.address}
        ),
        "nova_api.host_mappings": of_hosts(lambda _: {}),
        "placement.resource_providers": of_hosts(
            lambda host: {"id": host.number, "uuid": host.id, "root_provider_id": host.number}
        ),
        "placement.inventories": of_hosts(lambda host: {"resource_provider_id": host.number}, r"NULL,\d,1,"),
        "placement.resource_provider_traits": of_hosts(lambda host: {"resource_provider_id": host.number}, r",1\)"),
        "placement.projects": ("", ({"id": each.number, "external_id": each.id} for each in estate.projects)),
        "placement.users": ("", [{"id": estate.public.number, "external_id": sample.USER}]),
        "placement.consumers": of_vms(lambda vm: {"project_id": vm.project.number, "user_id": estate.public.number}),
        "placement.allocations": of_vms(lambda vm: {"resource_provider_id": vm.host.number}),
        "nova_api.instance_mappings": of_vms(),
        "nova_api.request_specs": of_vms(),
        "nova.instances": of_vms(_instance),
        "nova.instance_extra": of_vms(),
        "nova.instance_id_mappings": of_vms(),
        "nova.instance_system_metadata": of_vms(),
        "nova.instance_actions": of_vms(lambda vm: {"id": vm.number}, f"'create','{VM}"),
        "nova.instance_actions_events": of_vms(lambda vm: {"action_id": vm.number}, "run_instance',2,"),
        "nova.instance_info_caches": of_vms(lambda vm: {"network_info": _network_info(vm)}),
        "nova.virtual_interfaces": (
            VM,
            ({VM: vm.id, "address": f"{port.mac}/{port.id}", "uuid": port.id} for vm in vms for port in vm.ports),
        ),
        "nova.block_device_mapping": of_vms(lambda vm: {"id": vm.number, "uuid": derived(vm.id, "vda")}, f"vda.*{VM}"),
        "nova.block_device_mapping of volumes": of_vms(
            lambda vm: {"id": vms[-1].number + vm.number, "uuid": derived(vm.id, "vdb")}, VOLUME, attached
        ),
        "cinder.volume_types": ("", [{"id": VOLUME_TYPE, "name": "rack"}]),
        "cinder.services": ("@ceph", ({"host": f"{node.name}@ceph", "uuid": node.id} for node in estate.storage)),
        "cinder.volumes": of_vms(_volume, VOLUME, attached),
        "cinder.volume_attachment": of_vms(lambda vm: {"id": derived(vm.id, "attachment")}, VOLUME, attached),
    }


def _words(vm):
    words = {VM: vm.id, PROJECT: vm.project.id, HOST: vm.host.name}
    if vm.volume:
        words |= {VOLUME: vm.volume.id, POOL: f"{vm.volume.node.name}/", ATTACHMENT: derived(vm.id, "attachment")}
    return words


def _instance(vm):
    power, state = (1, "active") if vm.is_running else (4, "stopped")
    names = dict.fromkeys(("hostname", "display_name"), vm.name)
    return names | {"id": vm.number, "compute_id": vm.host.number, "power_state": power, "vm_state": state}


def _volume(vm):
    where = {"host": f"{vm.volume.node.name}@ceph#ceph", "service_uuid": vm.volume.node.id}
    return where | {"id": vm.volume.id, "volume_type_id": VOLUME_TYPE}


def _network_info(vm):
    floating = {vm.ports[0].ips[0]: [_address(vm.floating.port.ips[0], "floating")]} if vm.floating else {}
    servers = {port.network: port.ips[0] for port in vm.project.service_ports if port.host}
    return json.dumps([_card(port, floating, servers) for port in vm.ports])


def _card(port, floating, dhcp_servers):
    network = port.network
    ips = [_address(ip, "fixed") | {"floating_ips": floating.get(ip, [])} for ip in port.ips]
    subnet = {"cidr": network.cidr, "gateway": _address(network.gateway, "gateway"), "ips": ips}
    subnet |= {"dns": [_address(DNS_SERVER, "dns")], "routes": [], "version": 4, "meta": {"enable_dhcp": True}}
    meta = {"injected": False, "tenant_id": port.project, "mtu": network.mtu, "physical_network": None}
    about = {"id": network.id, "bridge": "br-int", "label": f"net-{network.number}", "subnets": [subnet]}
    card = {"id": port.id, "address": port.mac, "network": about | {"meta": meta | {"tunneled": True}}, "type": "ovs"}
    card |= {"details": _DETAILS | {"bound_drivers": {"0": "ovn"}}, "devname": f"tap{port.id[:11]}"}
    if server := dhcp_servers.get(network):
        subnet["meta"]["dhcp_server"] = server
        card["details"] = OVS_DETAILS | {"bound_drivers": {"0": "openvswitch"}}
    card |= {"ovs_interfaceid": port.id, "qbh_params": None, "qbg_params": None, "active": True, "vnic_type": "normal"}
    return card | {"profile": {}, "preserve_on_delete": False, "delegate_create": True, "meta": {}}


def _address(ip, kind):
    return {"address": ip, "type": kind, "version": 4, "meta": {}}
