-- A small hosting panel. panel.py gives SERIAL_KEY each engine's own words for an integer key that counts by itself.
CREATE TABLE customers (id SERIAL_KEY, name varchar(64) NOT NULL UNIQUE);
CREATE TABLE plans (id SERIAL_KEY, name varchar(32) NOT NULL UNIQUE);
CREATE TABLE nodes (
  id SERIAL_KEY, hostname varchar(64) NOT NULL UNIQUE, rack varchar(32),
  used_memory_kb bigint NOT NULL DEFAULT 0  -- The sum over its servers.
);
CREATE TABLE servers (
  id SERIAL_KEY, uuid char(36) NOT NULL UNIQUE, label varchar(80) NOT NULL UNIQUE,
  customer_id integer NOT NULL, plan_id integer NOT NULL, node_id integer,
  state varchar(16) NOT NULL,  -- running, stopped, suspended, or held: the panel does nothing with one that is held.
  deleted_at timestamp NULL,
  FOREIGN KEY (customer_id) REFERENCES customers (id), FOREIGN KEY (plan_id) REFERENCES plans (id),
  FOREIGN KEY (node_id) REFERENCES nodes (id)
);
CREATE TABLE server_specs (
  server_id integer PRIMARY KEY, cores integer NOT NULL, memory_kb bigint NOT NULL, cpu_shares integer NOT NULL,
  FOREIGN KEY (server_id) REFERENCES servers (id)
);
CREATE TABLE nics (
  id SERIAL_KEY, server_id integer NOT NULL, bridge varchar(32) NOT NULL, mac char(17) NOT NULL UNIQUE,
  FOREIGN KEY (server_id) REFERENCES servers (id)
);
CREATE TABLE subnets (
  id SERIAL_KEY, bridge varchar(32) NOT NULL, cidr varchar(43) NOT NULL,
  pooled boolean NOT NULL,  -- Then each of its addresses has a row. Otherwise only those that are taken do.
  closed boolean NOT NULL DEFAULT false
);
CREATE TABLE addresses (
  id SERIAL_KEY, subnet_id integer NOT NULL, address varchar(39) NOT NULL,
  state varchar(16) NOT NULL,  -- free, used or blocked.
  nic_id integer, UNIQUE (subnet_id, address),
  FOREIGN KEY (subnet_id) REFERENCES subnets (id), FOREIGN KEY (nic_id) REFERENCES nics (id)
);
CREATE TABLE counters (name varchar(32) PRIMARY KEY, last_id integer NOT NULL);
CREATE TABLE volumes (
  id integer PRIMARY KEY,  -- From counters.
  path varchar(128) NOT NULL UNIQUE, size_gb integer NOT NULL, held boolean NOT NULL DEFAULT false, server_id integer,
  FOREIGN KEY (server_id) REFERENCES servers (id)
);
CREATE TABLE events (id SERIAL_KEY, uuid char(36) NOT NULL);  -- A trigger adds one for each new server.
CREATE INDEX servers_by_node ON servers (node_id);
CREATE INDEX addresses_by_nic ON addresses (nic_id);
INSERT INTO plans (name) VALUES ('standard'), ('recovered');
INSERT INTO customers (name) VALUES ('unclaimed');
INSERT INTO counters VALUES ('volumes', 0);
