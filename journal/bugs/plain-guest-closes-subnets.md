# One ordinary libvirt guest with a card closes every subnet without a registrar, for good

**Found by** an independent tester (a model), part: sources.

**How it showed.** With one guest that no cloud owns, on a libvirt network, every provision was refused with `subnet-blocked` and
"no answer from hv1", although hv1 answered. `seal` was refused too, also for a stopped guest, and the queue offers no remedy.

**Cause.** `rows._add_ports` marks a VM unsure of its ports if a card has no port id, which a plain guest's never has. Since
"Take what a doubt hides", `Cover._is_unsure` counts its host as missing.

Shown by `test_a_plain_guest_leaves_provisioning_open` in tests/real/machines/test_plain_libvirt.py, which passes with
`ROLLCALL_CONTROL=1`.

**Fix.** A card with no id now makes its VM unsure of `port-ids`, which doubts only what is on record for that VM. `ports` is kept for ports that
are really hidden, such as an unwired trunk's.

**Cost.** None.
