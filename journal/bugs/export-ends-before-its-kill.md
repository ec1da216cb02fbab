# A test kills a replica after its export has ended

**Found by** CI, which refused a submission for it.

**How it showed.** `test_an_export_is_of_one_moment_and_appears_whole_or_not_at_all` expected exit code 5, and the export succeeded.

**Cause.** The test watched the reader's counters, and killed once 8 MiB of 58 had been sent. The rest takes about 0.45 s. Each look lists every process of the machine, and the kill lists them again.
With a delay of 1 s before the replica's kill, the test failed with CI's very output. That CI was this late is inferred. Rollcall's answer was right.

**A wrong guess.** The output also said "broke off", so the client seemed to have tried again. That line was from the round before: the log is appended to.

**Fix.** The export goes through a proxy that carries 8 MiB, and no more until the kill is done. With a delay of 4 s before each kill, the reader stood at 15 to 18 MiB, and the test passed.
The faults and the assertions are the same. The test now kills every fork of the store, since it cannot tell the reader from a snapshot's writer.

**Cost.** None.
