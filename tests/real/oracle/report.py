"""What a report's warnings say may be wrong. A line covers only the fields of which it speaks."""

import re

LASTING = ("Not recovered", "Given a safe value", "Seemingly gone", "Ports whose host enforces")
_STATE = "status OS-EXT-STS:vm_state locked locked_reason"
# A heading, a pattern for its lines, and by kind the fields that may differ in a resource which the line names.
# `lost` and `extra` are for the whole resource, and `dumped` is any field that has the dump's value.
# `former-port` is a VM's field that differs only by the ports that the line names. `no-state` is the power state
# that says `unknown`, which nova gives a VM whose record is on a host that lacks it.
_COVERED = (
    ("VMs locked", "", {"server": f"{_STATE} dumped"}),
    ("VMs locked", "not restored: devices/watchdog", {"server": "flavor"}),
    ("VMs locked", "would admit what security group", {"port": "security_groups", "security-group": "dumped"}),
    ("VMs locked", "seems to have left it", {"server": "former-port"}),
    ("VMs locked", "unconfirmed", {"server": "extra no-state"}),
    ("VMs locked", "", {"volume": "attachments"}),
    ("Hosts disabled", "", {"server": "host_status"}),
    ("Seemingly gone", "", {"server": "extra", "volume": "extra dumped", "port": "extra"}),
    ("Addresses withheld", "", {"port": "lost"}),
    ("Spare ports", "", {"port": "device_id"}),
    ("Stand-in ports", "", {"port": "lost extra"}),
    ("Volumes put in maintenance", "", {"volume": "status attachments extra dumped", "snapshot": "status dumped"}),
    ("Detached volumes", "", {"volume": "status os-vol-tenant-attr:tenant_id"}),
    ("Detached volumes", "", {"snapshot": "status os-extended-snapshot-attributes:project_id"}),
    ("Given a safe value", "has no source NAT", {"router": "external_gateway_info external_gateways"}),
    ("Kept as in the dump", "", dict.fromkeys(("port", "network", "subnet", "floatingip", "snapshot"), "extra dumped")),
    ("Kept as in the dump", "of the locked VM", {"server": "addresses"}),  # nova's copy of that port.
    ("Kept as in the dump", "and no storage", {"volume": "extra"}),
    ("Kept as in the dump", "the rules of", {"security-group": "dumped"}),
    (
        "Ports whose host",
        "",
        {"port": "security_groups", "server": "security_groups", "security-group": "extra dumped"},
    ),
    ("Given a safe value", "is single-attach", {"volume": "multiattach"}),
    ("Given a safe value", "shelved again", {"server": "locked"}),
    ("Not recovered", "keeps its former type", {"volume": "volume_type volume_type_id"}),
    ("Not recovered", "has lost its name and type", {"volume": "volume_type volume_type_id"}),
    ("Not recovered", "and type, and its owner", {"volume": "os-vol-tenant-attr:tenant_id"}),
    ("Not recovered", "Snapshot .* has lost its owner", {"snapshot": "os-extended-snapshot-attributes:project_id"}),
    (
        "Not recovered",
        "Network .* (has no owner|and its owner)",
        dict.fromkeys(("network", "subnet", "port"), "project_id tenant_id"),
    ),
    ("Not recovered", "Network .* its tunnel's number", {"network": "provider:segmentation_id"}),
    ("Not recovered", "Security group .* has no owner", {"security-group": "project_id tenant_id"}),
    ("Not recovered", "Router .* has no owner", {"router": "project_id tenant_id"}),
    ("Not recovered", "has lost its name and pools", {"subnet": "allocation_pools"}),
    ("Not recovered", "Subnet .* is not added: no port uses it", {"subnet": "lost", "network": "lost-subnet"}),
    ("Not recovered", "IPv6 mode", {"subnet": "ipv6_address_mode ipv6_ra_mode"}),
    ("Not recovered", "It has no gateway", {"subnet": "gateway_ip"}),
    ("Not recovered", "gets DNS server", {"subnet": "dns_nameservers"}),
    ("Not recovered", "has a new MAC address", {"port": "mac_address"}),
    ("Not recovered", "with the new port", {"port": "lost extra"}),
    ("Not recovered", "is dissociated", {"floatingip": "port_id port_details fixed_ip_address router_id status"}),
    ("Not recovered", "but no extra specs", {"server": "flavor"}),
    ("Not recovered", "keeps image", {"server": "image"}),
    ("Not recovered", "gets a new number", {"server": "OS-EXT-SRV-ATTR:instance_name"}),
    (
        "Not recovered",
        "Port .* (leaves|kept out of|will pass more)",
        {"port": "security_groups", "server": "security_groups"},
    ),
    ("Not recovered", "a rule that its host does not enforce", {"security-group": "dumped"}),
    ("Not recovered", "It keeps the rules, in security group", {"security-group": "extra"}),
    ("No agent reads", "Security groups as such", {"security-group": "lost", "server": "security_groups"}),
    ("No agent reads", "Floating IPs that lead nowhere", {"floatingip": "lost", "port": "lost"}),
    ("No agent reads", "Owners' locks", {"server": "locked locked_reason"}),
)


def _parts(report):
    return re.split(r"\n(?=\S)", report)


def lasting(report):
    """What no later repair takes back."""
    return "\n".join(part for part in _parts(report) if part.startswith(LASTING))


def warnings(*reports):
    """Each line, with a kind of resource and the fields of that which it covers."""
    return [
        (line, kind, set(fields.split()))
        for report in reports
        for part in _parts(report)
        for heading, pattern, covered in _COVERED
        if part.startswith(heading)
        for line in part.splitlines()[1:]
        if re.search(pattern, line)
        for kind, fields in covered.items()
    ]
