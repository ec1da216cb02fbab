-- rollcall: map 1 mariadb
-- The hosting panel of schema.sql. With `mysql` in the first line, this is its map on MySQL too.
-- rollcall: writes customers, nodes, subnets, servers, server_specs, volumes, counters, events
-- rollcall: deletes nics, addresses
-- No machine knows a plan.
-- rollcall: differs servers.plan_id

-- rollcall: read projects
SELECT name AS project FROM customers;

-- rollcall: read hosts
SELECT hostname AS host, 'hypervisor' AS kind, rack FROM nodes
UNION ALL SELECT 'san', 'storage', 'r1';  -- The panel has no row for its storage node.

-- rollcall: read subnets, ids from subnets.id
SELECT id AS subnet, bridge AS network, cidr, pooled FROM subnets;

-- rollcall: read vms, ids from servers.id
SELECT s.id AS vm, s.uuid, n.hostname AS host, s.label AS name, c.name AS project,
  p.cores AS vcpus, p.memory_kb / 1024 AS ram_mb, s.state = 'held' AS locked,
  CASE s.state WHEN 'running' THEN 'running' WHEN 'held' THEN NULL ELSE 'stopped' END AS power
FROM servers s JOIN server_specs p ON p.server_id = s.id JOIN customers c ON c.id = s.customer_id
LEFT JOIN nodes n ON n.id = s.node_id WHERE s.deleted_at IS NULL;

-- rollcall: read ports, ids from nics.id
SELECT id AS port, server_id AS vm, bridge AS network, mac FROM nics;

-- rollcall: read ips
SELECT subnet_id AS subnet, address AS ip, nic_id AS port FROM addresses WHERE state = 'used';

-- rollcall: read pool
SELECT subnet_id AS subnet, address AS ip FROM addresses WHERE state = 'free';

-- rollcall: read withheld
SELECT id AS subnet FROM subnets WHERE closed;

-- rollcall: read volumes, ids from counters.last_id
SELECT id AS volume, 'san' AS host, path, size_gb, held AS locked FROM volumes;

-- rollcall: read attachments
SELECT id AS volume, server_id AS vm FROM volumes WHERE server_id IS NOT NULL;

-- rollcall: repair approved deletions
DELETE FROM addresses WHERE nic_id IN (SELECT c.id FROM nics c JOIN rc_deleted r ON r.vm = c.server_id)
  AND subnet_id IN (SELECT id FROM subnets WHERE NOT pooled);
UPDATE addresses SET state = 'free', nic_id = NULL
WHERE nic_id IN (SELECT c.id FROM nics c JOIN rc_deleted r ON r.vm = c.server_id);
DELETE FROM nics WHERE server_id IN (SELECT vm FROM rc_deleted);
UPDATE volumes SET server_id = NULL WHERE server_id IN (SELECT vm FROM rc_deleted);
UPDATE servers SET deleted_at = CURRENT_TIMESTAMP, label = uuid WHERE id IN (SELECT vm FROM rc_deleted);

-- rollcall: repair customers, nodes and subnets
INSERT INTO customers (name) SELECT project FROM rc_projects;
INSERT INTO nodes (hostname, rack) SELECT host, rack FROM rc_hosts;
INSERT INTO subnets (id, bridge, cidr, pooled) SELECT subnet, network, cidr, false FROM rc_subnets;

-- rollcall: repair new servers
-- A deleted server's domain may still run. Its old row then makes way.
UPDATE servers SET uuid = concat('deleted-', id), label = concat('deleted-', id)
WHERE deleted_at IS NOT NULL AND uuid IN (SELECT uuid FROM rc_vms WHERE action = 'add');
INSERT INTO servers (id, uuid, label, customer_id, plan_id, state)
SELECT r.vm, r.uuid, r.uuid, c.id, p.id, 'held'
FROM rc_vms r JOIN customers c ON c.name = coalesce(r.project, 'unclaimed') JOIN plans p ON p.name = 'recovered'
WHERE r.action = 'add';
INSERT INTO server_specs (server_id, cores, memory_kb, cpu_shares) SELECT vm, 0, 0, 0 FROM rc_vms WHERE action = 'add';

-- rollcall: repair servers
UPDATE servers s JOIN rc_vms r ON r.vm = s.id
LEFT JOIN nodes n ON n.hostname = r.host LEFT JOIN customers c ON c.name = r.project
SET s.node_id = n.id, s.customer_id = coalesce(c.id, s.customer_id),
  s.label = CASE WHEN r.name_taken THEN r.uuid ELSE substr(r.name, 1, 80) END,
  s.state = CASE WHEN r.locked OR r.power = 'paused' THEN 'held'
    WHEN r.power = 'stopped' AND s.state = 'suspended' THEN s.state ELSE r.power END;

-- rollcall: repair sizes
UPDATE server_specs p JOIN rc_vms r ON p.server_id = r.vm
SET p.cores = r.vcpus, p.memory_kb = r.ram_mb * 1024, p.cpu_shares = r.vcpus * 100;

-- rollcall: repair cards
UPDATE addresses SET nic_id = NULL WHERE nic_id IN (SELECT port FROM rc_ports WHERE action = 'remove');
DELETE FROM nics WHERE id IN (SELECT port FROM rc_ports WHERE action = 'remove');
UPDATE nics c JOIN rc_ports r ON c.id = r.port AND r.action = 'update'
SET c.server_id = r.vm, c.bridge = r.network, c.mac = r.mac;
INSERT INTO nics (id, server_id, bridge, mac) SELECT port, vm, network, mac FROM rc_ports WHERE action = 'add';

-- rollcall: repair addresses
UPDATE addresses a JOIN rc_ips r ON a.subnet_id = r.subnet AND a.address = r.ip
SET a.state = 'used', a.nic_id = r.port;
INSERT INTO addresses (subnet_id, address, state, nic_id) SELECT r.subnet, r.ip, 'used', r.port FROM rc_ips r
WHERE NOT EXISTS (SELECT 1 FROM addresses a WHERE a.subnet_id = r.subnet AND a.address = r.ip);

-- rollcall: repair withheld
UPDATE addresses a JOIN rc_withheld r ON a.subnet_id = r.subnet AND a.address = r.first_ip
SET a.state = 'blocked';
UPDATE subnets SET closed = true WHERE NOT pooled AND id IN (SELECT subnet FROM rc_withheld);

-- rollcall: repair released
UPDATE addresses a JOIN rc_released r ON a.subnet_id = r.subnet AND a.address = r.first_ip
SET a.state = 'free';
UPDATE subnets SET closed = false WHERE id IN (SELECT subnet FROM rc_released);

-- rollcall: repair volumes
INSERT INTO volumes (id, path, size_gb) SELECT volume, path, 0 FROM rc_volumes WHERE action = 'add';
UPDATE volumes v JOIN rc_volumes r ON v.id = r.volume
SET v.size_gb = coalesce(r.size_gb, v.size_gb), v.held = r.locked;
UPDATE volumes SET server_id = NULL WHERE id IN (SELECT volume FROM rc_attachments WHERE action = 'remove');
UPDATE volumes v JOIN rc_attachments r ON v.id = r.volume AND r.action = 'add'
SET v.server_id = r.vm;

-- rollcall: repair counters
UPDATE counters JOIN rc_leap r ON name = 'volumes'
SET counters.last_id = r.last_volume;
UPDATE nodes SET used_memory_kb = (SELECT coalesce(sum(p.memory_kb), 0) FROM servers s
  JOIN server_specs p ON p.server_id = s.id WHERE s.node_id = nodes.id AND s.deleted_at IS NULL);

-- rollcall: check no card is a deleted server's
SELECT c.id, c.mac FROM nics c JOIN servers s ON s.id = c.server_id WHERE s.deleted_at IS NOT NULL;
