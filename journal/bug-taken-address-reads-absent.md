# In a subnet with no network, an address that a VM has reads `absent`

**Found by** an independent tester (a model), whose part was subnets with no network. Open.

**How it shows.** The subnets `s` and `far` overlap on one network, and nothing shows that of `s`. A running VM has an address under `far`. Under `s` it reads `absent`
in a `complete` scope, while a provision of it is refused with `ip-taken`. Once the VM is deleted, it reads `reserved` there. It is never given out.

**Promise.** 4: when Rollcall cannot know, it says `unknown`. An address that is taken in one overlapping subnet [is taken in all](../docs/evidence.md#3-addresses-belong-to-a-network).

**Cause.** `identity.locate` takes a possible neighbour's `unknown` or `reserved`, but leaves `live` to `Spaces.rivals`, which knows only sure partners.

**Test.** tests/outsider/test_taken_address_reads_absent.py. It passes with `ROLLCALL_CONTROL=1`, which states the network.
