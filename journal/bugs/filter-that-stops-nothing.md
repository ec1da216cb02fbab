# Any rule that mentions the card's address passes for an anti-spoofing filter

**Found by** an independent tester (a model). Fixed.

**How it showed.** A guest's only filter drops outgoing mail: one rule with `srcipaddr='$IP'` and port 25. It may send from any address. Yet the cloud
is `complete`, no seal is asked for, and any address is given out on a roll call's proof. Without `srcipaddr` in that rule the subnet is blocked until
a seal. No packet was sent.

**The promise.** docs/machines.md: a guest can use any address unless a filter "stops it", and such a network's subnets need a registrar or a seal.

**Cause.** `Filters.checks_addresses` in agent/machines/hypervisor/filters.py searches the filter's text for `srcipaddr=$IP`. It reads neither the
rule's action, direction or mask, nor whether anything drops other sources.

**Fix.** `_drops_others` reads each filter's rules by priority, for IPv4 and for IPv6. Other sources must meet a drop before any rule that may pass them.
Two older tests took a lone `return` of `$IP` for a filter. They now have the drop too.

**Cost.** A network whose filter has another shape needs a seal.

**Test.** tests/real/machines/test_filter_that_stops_nothing.py, with its control. tests/machines/test_names_that_mislead.py has further shapes.

**Included filters.** Each was judged alone, so an earlier `accept` in another was missed. Now all their rules are put in libvirt's order: by priority within a chain, with a jump from the
root at each chain's priority. Rules for iptables are left out. tests/machines/test_easily_misread.py has the shapes. No packet was sent.
