# An address that the ARP cache shows on a VM that Rollcall made is given out

**Found by** an independent tester (a model), part: the agent, clients and connectors.

**How it shows.** The guest of a VM that Rollcall made uses a further address, and the host's ARP cache shows it. The
test enters it with `ip neigh`. `provision --ip` grants it. On any other plain VM it is held. This breaks promise 5, and
the first limit in docs/machines.md.

**Cause.** For a port that Rollcall ordered, `rows.Describer._add_port` reports only the ordered addresses, and drops
`learned.heard`.

**Test.** tests/real/machines/test_created_vms_later.py, with `-k test_an_address_that_the_arp_cache_shows`. With
`ROLLCALL_CONTROL=1` it leaves out the trigger, and passes.

**Fix.** A port that Rollcall ordered now holds every further address that the ARP cache, a lease or the firewall shows.
It costs nothing.
