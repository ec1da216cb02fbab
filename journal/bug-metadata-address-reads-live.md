# A renumbered port without port security reads `live` on its old address

**Found by** a developer (a model), while fixing [the repair of such a port](bug-repair-renumbers-unfiltered-port.md). Open.

**How it shows.** A tenant changes the fixed address of a port that has no port security. The old address reads `live`, and the true one `reserved`.
Neither is given out: no `release` frees an address while DHCP lists it. The repair gives the port the true one.

**Cause.** No firewall shows such a port's addresses, so its hypervisor claims what nova's metadata lists, and nova does not rewrite that. dnsmasq's entry names the
MAC and no port. The ledger judges each address by its own rows, so the two never meet.

**Not tried, for lack of time.** The ledger needs an index of DHCP's entries by MAC, and must judge both addresses again whenever the port's row or an entry changes, also in
bulk and after a snapshot. Holding the metadata's addresses instead of claiming them is no fix: every such port's true address would read `reserved`.

**Test.** tests/ledger/test_renumbered.py. The two readings are expected to fail, and the refusal of a release passes.
