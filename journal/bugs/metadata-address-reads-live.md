# A renumbered port without port security reads `live` on its old address

**Found by** a developer (a model), while fixing [the repair of such a port](repair-renumbers-unfiltered-port.md). Open.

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

**Left to try.** Have the kernel index each entry's MAC, and turn the metadata's claim into a hold, as is done for [a stopped VM's former address](stopped-vm-keeps-old-address.md).
The old address would read `reserved`. So would the true one still, and the repair would have to learn both.

**Test.** tests/ledger/test_renumbered.py. The two readings are expected to fail, and the refusal of a release passes.
