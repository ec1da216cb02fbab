# Three labs failed in a full run on a busy machine

**Found by** CI. Fixed.

- tests/real/machines/test_base_of_a_retired_host.py: `seal` was refused, since a connected host had not answered its roll call.
  The store waited 5 seconds for a hypervisor that had just started a guest. That it was merely slow is inferred from the log, and was not reproduced.
  A seal now waits up to 15 seconds. **Cost:** beside a connected host that does not answer, a seal takes that long.
- tests/real/machines/test_hold_hides_an_addresses_port.py: the test's stale neighbour entry had gone before the test deleted it.
  The kernel collects such entries after a minute, once all namespaces together have over 128. The entry is now marked `extern_learn`, which exempts it.
- tests/real/machines/test_remedies.py: its two tests both added one bridge. They now share it.
