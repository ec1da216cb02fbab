# Giving the database back to OpenStack

## The repair is a difference from a dump

A later export has to lift what an earlier one withheld, in a database that has been in use since. There were two ways.

- SQL that works on any state: every statement conditional, with the decisions made in the server. Nobody could review
  it, and it could not list what it was going to do. Not built.
- Take a dump of the database as it is now, decide in Python, and write plain statements. The first repair and every later
  one are then the same code, and the operator already has to stop the services. Chosen.

Its weakness is a script applied to the wrong database, so the script first compares row counts, the latest
`updated_at` and placement's generations with the dump's. SQL has no portable `RAISE` outside routines; inserting NULL into
a temporary column named `the_database_is_not_the_one_in_the_dump` gives a readable error in MariaDB and MySQL.

Rollcall keeps no record of what it withheld. The marks are in OpenStack's own rows (a system metadata key, a
`disabled_reason`, an address that is taken but has no port), so they survive the loss of the store as well.

## A lock is not enough

Reading nova 26: `check_instance_lock` lets any admin context through, and the power-state sync runs as one. So a locked VM
that the dump calls stopped is still powered off. The sync ignores `ERROR`, and so does the start-up code that plugs ports
and resumes guests. An unknown VM is therefore locked **and** in `ERROR`. The cost is an alarming status on a VM that runs
well. The dark-host test heals a hypervisor whose old nova-compute runs such a VM, and it survives; the control shows the
same VM powered off.

## Withholding a range

| Option | Outcome |
| --- | --- |
| Remove the allocation pools | By neutron's source, a request for a named address is not checked against pools. Not built |
| A port that holds every free address | neutron would load and send thousands of addresses with it. Not built |
| Rows in `ipamallocations` alone | 409 for a named address and for "any". A new subnet on the network works. One row an address, so not for IPv6 |
| Break the link in `ipamsubnets` | One statement for any size, and ports can still be deleted. But the error is a puzzling 404, and it stops neutron from trying the network's other subnets |

The last two are both used and both tested under neutron: rows where they fit, the broken link where they do not.

## What the first version missed

- **DHCP.** Withholding an address keeps it from others, but the DHCP agent rewrites its host file from the database. A
  guest on a dark host would have been refused at its next renewal. A stand-in port with the MAC that dnsmasq had keeps it
  served, and keeps the evidence too.
- **`source`.** Agents call a volume's RBD name `source`, and the export has a column of that name. A recovered volume
  was attached as `agent:hv2`. Listing, addresses and every refusal were right; only the hard reboot failed. That is why
  the tests reboot and migrate every server.
- **A report that was taken back.** An `unconfirmed` row shows the last report. Taking that as evidence would have
  restored a VM that a user had deleted between two repairs.
- **Owners.** A volume of a dark host's VM is added with no project, and the second repair did not fill it in.
- **nova's port cache.** It heals itself from neutron, so `[]` looked enough. But a hard reboot before the healing builds
  the domain from it. The repair writes the whole entry.

## Guesses that lean to the safe side

"Absent" proves that no domain exists, not that a user deleted the VM. A VM in `ERROR` or in mid-rebuild has none either,
so those are never offered for deletion. A volume is offered only if an agent sees others of its backend, since an agent
pointed at the wrong pool also reports none. [harmless-repair.md](harmless-repair.md) tells why nothing is deleted
without approval, and what becomes of a port's security groups.

No row can stop a neutron agent on a dark host from cutting off, when it restarts, the ports that the database lacks: their
ids are known only there. The report and the manual say so.

## Checked on MySQL too

The cases of `test_sql.py` (22 at the time) were run once against MySQL 9.6 and its own `mysqldump`, with the same schemas
less MariaDB's repeated constraint names. All passed with no change.
