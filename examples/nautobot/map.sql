-- rollcall: map 1 postgresql
-- Nautobot 3.3. Each hypervisor is a cluster, and each network a VLAN. A VM's id is its domain's UUID.
-- A locked VM has the status Failed. Nautobot acts on no VM, so whatever you drive from it must pass over those.
-- rollcall: writes tenancy_tenant, virtualization_cluster, ipam_prefix
-- rollcall: deletes virtualization_virtualmachine, virtualization_vminterface
-- rollcall: deletes ipam_ipaddress, ipam_ipaddresstointerface, ipam_ipaddressrange
-- No machine knows what you call a card.
-- rollcall: never volumes
-- rollcall: differs virtualization_vminterface.name, virtualization_vminterface._name

-- rollcall: prelude
CREATE FUNCTION pg_temp.status_id(text) RETURNS uuid STABLE LANGUAGE sql AS 'SELECT id FROM extras_status WHERE name = $1';
-- Nautobot stores an address as its 4 or 16 bytes.
CREATE FUNCTION pg_temp.as_bytes(inet) RETURNS bytea IMMUTABLE LANGUAGE sql AS 'SELECT substr(inet_send($1), 5)';
CREATE FUNCTION pg_temp.as_inet(b bytea) RETURNS inet IMMUTABLE LANGUAGE sql AS $$
  SELECT (CASE WHEN length(b) = 4 THEN concat_ws('.', get_byte(b, 0), get_byte(b, 1), get_byte(b, 2), get_byte(b, 3))
    ELSE rtrim(regexp_replace(encode(b, 'hex'), '....', '\&:', 'g'), ':') END)::inet $$;

-- rollcall: read projects
SELECT name AS project FROM tenancy_tenant;

-- rollcall: read hosts
SELECT name AS host, 'hypervisor' AS kind FROM virtualization_cluster;

-- rollcall: read subnets
SELECT prefix.id AS subnet, vlan.name AS network, set_masklen(pg_temp.as_inet(prefix.network), prefix_length) AS cidr
FROM ipam_prefix prefix JOIN ipam_vlan vlan ON vlan.id = prefix.vlan_id;

-- rollcall: read vms
SELECT vm.id AS vm, cluster.name AS host, vm.name, tenant.name AS project, vm.vcpus, vm.memory AS ram_mb,
  status.name = 'Failed' AS locked, CASE status.name WHEN 'Active' THEN 'running' ELSE 'stopped' END AS power
FROM virtualization_virtualmachine vm JOIN virtualization_cluster cluster ON cluster.id = vm.cluster_id
JOIN extras_status status ON status.id = vm.status_id LEFT JOIN tenancy_tenant tenant ON tenant.id = vm.tenant_id;

-- rollcall: read ports
SELECT card.id AS port, card.virtual_machine_id AS vm, vlan.name AS network, card.mac_address AS mac
FROM virtualization_vminterface card LEFT JOIN ipam_vlan vlan ON vlan.id = card.untagged_vlan_id;

-- rollcall: read ips
SELECT a.parent_id AS subnet, pg_temp.as_inet(a.host) AS ip, link.vm_interface_id AS port
FROM ipam_ipaddress a LEFT JOIN ipam_ipaddresstointerface link ON link.ip_address_id = a.id
WHERE a.parent_id IN (SELECT id FROM ipam_prefix WHERE vlan_id IS NOT NULL);

-- rollcall: read withheld
SELECT parent_id AS subnet, pg_temp.as_inet(start_host) AS first_ip, pg_temp.as_inet(end_host) AS last_ip
FROM ipam_ipaddressrange WHERE is_exclusive;

-- rollcall: repair approved deletions
CREATE TEMPORARY TABLE leaving AS SELECT card.id AS card, link.ip_address_id AS address
FROM virtualization_vminterface card JOIN rc_deleted r ON r.vm = card.virtual_machine_id
LEFT JOIN ipam_ipaddresstointerface link ON link.vm_interface_id = card.id;
DELETE FROM ipam_ipaddresstointerface WHERE vm_interface_id IN (SELECT card FROM leaving);
DELETE FROM virtualization_vminterface WHERE id IN (SELECT card FROM leaving);
DELETE FROM virtualization_virtualmachine WHERE id IN (SELECT vm FROM rc_deleted);
DELETE FROM ipam_ipaddress a WHERE id IN (SELECT address FROM leaving)
  AND NOT EXISTS (SELECT FROM ipam_ipaddresstointerface WHERE ip_address_id = a.id);

-- rollcall: repair tenants, clusters and prefixes
INSERT INTO tenancy_tenant (id, created, last_updated, _custom_field_data, name, description, comments)
SELECT gen_random_uuid(), now(), now(), '{}', project, '', '' FROM rc_projects;
INSERT INTO virtualization_cluster (id, created, last_updated, _custom_field_data, name, comments, cluster_type_id)
SELECT gen_random_uuid(), now(), now(), '{}', host, '',
  (SELECT mode() WITHIN GROUP (ORDER BY cluster_type_id) FROM virtualization_cluster) FROM rc_hosts;
INSERT INTO ipam_prefix (id, created, last_updated, _custom_field_data, network, broadcast, prefix_length, ip_version,
  type, description, status_id, vlan_id, namespace_id)
SELECT r.subnet, now(), now(), '{}', pg_temp.as_bytes(r.cidr::inet), pg_temp.as_bytes(broadcast(r.cidr::inet)),
  r.prefix_length, r.family, 'network', '', pg_temp.status_id('Active'), vlan.id, namespace.id
FROM rc_subnets r JOIN ipam_vlan vlan ON vlan.name = r.network JOIN ipam_namespace namespace ON namespace.name = 'Global';

-- rollcall: repair VMs
INSERT INTO virtualization_virtualmachine AS vm (id, created, last_updated, _custom_field_data, comments,
  name, cluster_id, tenant_id, vcpus, memory, status_id)
SELECT r.vm, now(), now(), '{}', '', CASE WHEN r.name_taken THEN r.vm::text ELSE left(r.name, 255) END,
  cluster.id, tenant.id, r.vcpus, r.ram_mb,
  pg_temp.status_id(CASE WHEN r.locked THEN 'Failed' WHEN r.power = 'stopped' THEN 'Offline' ELSE 'Active' END)
FROM rc_vms r JOIN virtualization_cluster cluster ON cluster.name = r.host
LEFT JOIN tenancy_tenant tenant ON tenant.name = r.project
ON CONFLICT (id) DO UPDATE SET (last_updated, name, cluster_id, tenant_id, vcpus, memory, status_id) =
  (now(), excluded.name, excluded.cluster_id, excluded.tenant_id, excluded.vcpus, excluded.memory, excluded.status_id);

-- rollcall: repair cards
DELETE FROM ipam_ipaddresstointerface WHERE vm_interface_id IN (SELECT port FROM rc_ports WHERE action = 'remove');
DELETE FROM virtualization_vminterface WHERE id IN (SELECT port FROM rc_ports WHERE action = 'remove');
INSERT INTO virtualization_vminterface (id, created, last_updated, _custom_field_data, description, enabled, mode,
  status_id, name, _name, virtual_machine_id, mac_address, untagged_vlan_id)
SELECT r.port, now(), now(), '{}', '', true, 'access', pg_temp.status_id('Active'), r.mac, r.mac, r.vm, upper(r.mac), vlan.id
FROM rc_ports r LEFT JOIN ipam_vlan vlan ON vlan.name = r.network WHERE r.action <> 'remove'
ON CONFLICT (id) DO UPDATE SET (last_updated, virtual_machine_id, mac_address, untagged_vlan_id) =
  (now(), excluded.virtual_machine_id, excluded.mac_address, excluded.untagged_vlan_id);

-- rollcall: repair ranges
DELETE FROM ipam_ipaddressrange WHERE name = 'Withheld by Rollcall' AND parent_id IN (SELECT subnet FROM rc_released);
INSERT INTO ipam_ipaddressrange (id, created, last_updated, _custom_field_data, description, name, is_exclusive,
  count_as_utilized, status_id, parent_id, ip_version, start_host, end_host)
SELECT gen_random_uuid(), now(), now(), '{}', '', 'Withheld by Rollcall', true, true, pg_temp.status_id('Reserved'),
  subnet, family, decode(first_hex, 'hex'), decode(last_hex, 'hex') FROM rc_withheld;

-- rollcall: repair addresses
INSERT INTO ipam_ipaddress (id, created, last_updated, _custom_field_data, description, dns_name, type,
  status_id, parent_id, host, mask_length, ip_version)
SELECT gen_random_uuid(), now(), now(), '{}', '', '', 'host',
  pg_temp.status_id(CASE WHEN r.port IS NULL THEN 'Reserved' ELSE 'Active' END),
  r.subnet, decode(r.ip_hex, 'hex'), prefix.prefix_length, r.family
FROM rc_ips r JOIN ipam_prefix prefix ON prefix.id = r.subnet WHERE r.action = 'add';
CREATE TEMPORARY TABLE staged AS SELECT a.id, r.port, r.vm, r.family, r.ip
FROM rc_ips r JOIN ipam_ipaddress a ON a.parent_id = r.subnet AND a.host = decode(r.ip_hex, 'hex');
DELETE FROM ipam_ipaddresstointerface WHERE ip_address_id IN (SELECT id FROM staged);
INSERT INTO ipam_ipaddresstointerface (id, ip_address_id, vm_interface_id,
  is_default, is_destination, is_preferred, is_primary, is_secondary, is_source, is_standby)
SELECT gen_random_uuid(), id, port, false, false, false, false, false, false, false FROM staged WHERE port IS NOT NULL;

-- rollcall: repair primary addresses
UPDATE virtualization_virtualmachine SET primary_ip4_id = NULL WHERE primary_ip4_id IN (SELECT id FROM staged);
UPDATE virtualization_virtualmachine SET primary_ip6_id = NULL WHERE primary_ip6_id IN (SELECT id FROM staged);
UPDATE virtualization_virtualmachine vm SET
  primary_ip4_id = coalesce(primary_ip4_id, first.ip4), primary_ip6_id = coalesce(primary_ip6_id, first.ip6)
FROM (SELECT vm, (array_agg(id ORDER BY ip) FILTER (WHERE family = 4))[1] AS ip4,
  (array_agg(id ORDER BY ip) FILTER (WHERE family = 6))[1] AS ip6 FROM staged GROUP BY vm) first WHERE first.vm = vm.id;
