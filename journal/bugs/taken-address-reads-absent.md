# In a subnet with no network, an address that a VM has reads `absent`

**Found by** an independent tester (a model), whose part was subnets with no network.

**How it shows.** The subnets `s` and `far` overlap on one network, and nothing shows that of `s`. A running VM has an address under `far`. Under `s` it reads `absent`
in a `complete` scope, while a provision of it is refused with `ip-taken`. Once the VM is deleted, it reads `reserved` there. It is never given out.

**Promise.** 4: when Rollcall cannot know, it says `unknown`. An address that is taken in one overlapping subnet [is taken in all](../../docs/evidence.md#3-addresses-belong-to-a-network).

**Cause.** `identity.locate` takes a possible neighbour's `unknown` or `reserved`, but leaves `live` to `Spaces.rivals`, which knows only sure partners.

**Test.** tests/outsider/test_taken_address_reads_absent.py.

**Fix.** An address that would read `absent` is answered with a possible neighbour's row, in any other state, unless its port shows it to be on another network. A provision goes by the same `may_share`.

**Cost.** While nothing shows a subnet's network, the answer may be another tenant's row. It names that tenant's subnet.
