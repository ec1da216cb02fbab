"""The names of the export's columns that OpenStack's repair reads. docs/machines.md says what agents put in them.

A row may lack any column, so a misspelt name would read as empty. The check of types rejects one that is not here.
"""

from typing import Literal

# fmt: off
_OfAnyRow = Literal["state", "reason", "source", "from_backup", "witness", "seen", "unseen", "host", "name", "project"]
_OfAHost = Literal[
    "kind", "roles", "openstack_host", "node", "compute_id", "held", "unheld", "unsure", "report_format", "message_bus",
    "northbound", "extensions", "default_dns", "resizing", "erased",
]
_OfAVm = Literal[
    "vm", "power", "manager", "domain", "created", "saved", "rescued", "project_name", "user", "user_name", "vcpus",
    "ram_mb", "root_gb", "ephemeral_gb", "swap_mb", "flavor", "flavor_id", "extra_specs", "image", "image_properties",
    "cpu_topology", "machine_type", "firmware", "features", "fittings", "disks", "guest_agent", "scsi_model",
    "video_model",
]
_OfAPort = Literal[
    "port", "mac", "index", "model", "vif", "bridge", "mtu", "qos", "owner", "owned_by", "cut_off", "trunk_parent",
    "firewall", "memberless", "security_groups", "exact_pairs", "unpaired", "port_options",
]
_OfANetwork = Literal[
    "network", "network_type", "physical_network", "segment", "subnet", "cidrs", "neutron_subnets", "gateways",
    "dhcp_options", "registrar", "proof", "ip", "shared", "router_read", "routes", "nat", "dynamic",
]
_OfAVolume = Literal[
    "volume", "size_gb", "size_bytes", "attribute_source", "backend_id", "aliases", "alias_of", "device", "bus",
    "protocol", "servers", "auth_user", "secret_uuid", "encryption", "readonly", "shareable",
]
# fmt: on

Column = Literal[_OfAnyRow, _OfAHost, _OfAVm, _OfAPort, _OfANetwork, _OfAVolume]
