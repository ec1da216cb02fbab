# A renumbered port without port security reads `live` on its old address

**Found by** a developer (a model), while fixing [the repair of such a port](repair-renumbers-unfiltered-port.md).

**How it shows.** A tenant changes the fixed address of a port that has no port security. The old address reads `live`, and the true one `reserved`.
Neither is given out: no `release` frees an address while DHCP lists it. The repair gives the port the true one.

**Cause.** No firewall shows such a port's addresses, so its hypervisor claims what nova's metadata lists, and nova does not rewrite that. dnsmasq's entry names the
MAC and no port. The ledger judges each address by its own rows, so the two never meet.

**Tried: joining DHCP's entry to the port by MAC,** in a prototype that used the repair's join (`unshown._leases`) when judging an address. It was dropped for three reasons.

- Both addresses then read `unknown` (`conflict`), and `cloud` went from `complete` to `open`. So a cloud that is repaired rightly today would need a person, and
  libvirt cannot `unassign` an address. Calling the true one `live` instead would rest on no host's word, and DHCP may be the stale side.
- Nothing judges the two keys: each is one plain row, which batches and snapshots pass over. After a restart the prototype read `live` and `reserved` again.
- The MAC lies inside an entry's attributes, beside its host name, so no index or column scan finds it. The join took 1.7 s of processor time for 200,000 entries,
  and a step of the ledger may take 50 ms.

Holding the metadata's addresses instead of claiming them is no fix either: every such port's true address would read `reserved`.

**Tried: an index of DHCP's entries by MAC, kept as rows arrive,** with a reading of `unknown` (`unconfirmed`) for both addresses that holds up no scope.
In a prototype both tests below passed, and `cloud` stayed `complete`. It was dropped too.

- Lists and exports became wrong. They judge one plain claim for all that share a standing. With the renumbered port first, a healthy address was listed `unknown`.
  With it second, the old address was listed `live`, while `get` said `unknown`. Only a trouble or a role takes a row out of that, and a trouble holds up its scope.
- The index took 1.6 s of processor time and 83 MiB for 200,000 entries, on the thread that applies the log. Only the native kernel could keep it within a step's 50 ms.
- No snapshot has it, so after a restart both read as before. Building it at each load would cost as much again.

The repair was not taught the reading. It takes an unknown entry of DHCP's for an unseen guest.

**Fix: DHCP outranks a second-hand address** (`facts/rows/second_hand.py`). An address from nova's metadata, or from an agent's memory of a stopped VM, becomes a hold while DHCP gives that MAC
another in the subnet, and not this one. A hold is a role of the row, which lists, exports and snapshots already know. It reads `reserved`, and no `release` frees it, so nothing is
given out twice if DHCP is the stale side. DHCP's address reads `live` while its server answers and the port is live. Its row shows the MAC, and `explain` names the port.
An address that DHCP would not list stays a claim: one outside its ranges, or derived from the MAC.

Ports and DHCP's entries are found by two indexes of the MAC's hash (`facts/rows/macs.py`). They are not stored: each catches up with the columns when it is asked.
Filing DHCP's rows under a port `mac:…` would have used the index by port instead. It was not built, since the kernel, the batches and the repair all take a blank port to mean an entry by MAC.

**Cost,** in processor time on the thread that applies the log, with 200,000 entries and 400 hypervisors of 60 ports. One run on a busy machine. A cloud with no `dnsmasq` source pays none of it.

| Step | Time |
| --- | --- |
| The DHCP server's first report | 255 ms |
| Building the index: once, and after each restart or compaction | 255 ms, which is over a step's 50 ms |
| A hypervisor's report, at the median | 0.47 ms. With a hash table in place of a sorted search, 0.70 ms |
| A report that changes one entry | 11 ms |

**Tests.** tests/ledger/test_renumbered.py, whose last test plays random histories, and tests/real/cloud/test_tenants_changes.py for the repair.
