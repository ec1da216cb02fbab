# How does an agent read a cloud that runs in containers?

Under Kolla a host has none of its daemons' files or tools. An agent there was blind without `ovsdb-client`, found no DHCP folder, and could not read a stopped VM's base image.

## Kolla's layout

Read in kolla-ansible's roles, on its master of December 2026 and its branch for 2025.1. Every container has the host's network.

| What we need | Where it is | How the agent gets there |
| --- | --- | --- |
| libvirt's and the switch's sockets, routers' namespaces | The host's `/run` | As before |
| Disks, definitions, domains' logs | `nova_libvirt` | `/proc/PID/root` of the process that listens on libvirt's socket, and its mount table |
| DHCP's files | A volume, at the `state_path` of the agent's settings | The same, of the DHCP agent |
| OVN's sockets | Up to 2025.1, only in the databases' containers | The same, of the `ovsdb-server` that has the socket |
| `ovsdb-client`, `ovs-ofctl`, `iptables-save`, `ipset`, `tgtadm`, `lvs`, `qemu-io` | Their daemons' containers | `nsenter`, if the host lacks the tool |
| Ceph's settings, key and bindings | `cinder_volume` | `nsenter`, if the host lacks `conf`. The probe goes in as an argument |
| A stopped neutron agent's settings | The host's `/etc/kolla` | Directly |

## Options

| Option | Outcome |
| --- | --- |
| Ship the agent as an image | It needs a registry and an engine during a disaster, and still every other container's mounts |
| A setting for each path and tool | Nine settings that a site finds out about in the incident. A container's paths change at each restart |
| `docker exec` | One engine's command, by names that sites change. Killing it leaves the tool running |
| `setns` in the thread that scans | Python then imports from the container, and `/proc` is the container's |
| Find the daemon's process, and look through it | Chosen. It needs no setting, and knows no engine |

libvirt's daemon is found by its socket, since the child that is about to become QEMU has its name and mounts of its own.

A tool in a container gets the agent's rights, and any user can give a process a daemon's name. So we enter only mounts that root made, of a process that may have `CAP_SYS_ADMIN` anyway.

When a container ends, every file under it reads as missing, and the `dnsmasq` source takes a missing file for an empty one. So it checks its folder again after a scan.

## Daemons that share a container

Up to 2025.1, dnsmasq and keepalived run in their agent's container by default. A hold stops only the agent, so they run on. Killing the agent ends them too, until it has started again.
With redundant routers, Kolla's wrapper also removes every router's namespace at that start. So network nodes are restarted one at a time.

## Its backups

Kolla compresses a stream of `mariadb-backup`, full or incremental. Reading InnoDB's pages ourselves would tie us to each server's format, so `rollcall backup dump` has MariaDB's own tools
unpack and prepare it, and dumps a scratch server. It is a command of its own because four others read the dump, and each would repeat that work. It has been tried only on MariaDB 10.11, without Galera.

## What is not shown

No container engine runs here. tests/real/machines/test_containers.py makes the same layout from namespaces, with the real libvirt, Open vSwitch, OVN, dnsmasq and Ceph,
and stand-ins for neutron's agents and cinder. Its containers share the host's root folder. `tgtadm`, `lvs`, `qemu-io`, `ipset`, cephx, SELinux and file servers in a container are not tried.
