# A request that was told `lapsed` still held its VM id

**Found by** a test that failed once in a full run, in its set-up.

**How it shows.** A request is open when every replica restarts. Its sender repeats it, is told `lapsed` and to ask under a new id, and does so at once with the same VM id.
That is refused with `vm-exists`, which names the lapsed request. Nothing is lost, but the advice fails for whoever follows it fastest.

**Cause.** The answer to an id of another era is worked out from the reports, with no entry. The job that holds the VM id ends only when the leader next looks at it, up to 0.1 s later, or longer with many jobs.
The failed run's log has the new request at position 99, and the leader's `lapsed` at 100, 12 ms later.

**A wrong guess.** The test kills its replicas one after another, and the log shows an election between two kills. We supposed that the new leader had refused the first request in that gap, and began to list the 35 tests that kill so.
The copy of the log had no such refusal.

**Fix.** While the ledger still has the job, `lapsed` waits for its end, as `created` waits to be saved. If the leader does not end it within 15 s, the answer is given all the same, since it is true.

**Not chosen.** Having the new request end the old job when it is applied. That would change what a saved entry means, for a gain of a tenth of a second.

**Test.** The last test of tests/ledger/test_eras.py.
