# A power cut during a failing create frees the address of a VM that is in the air

**Found by** an independent tester (a model). Fixed.

**How it showed.** Every replica was killed while a create's script ran. Its VM left for another host, and the script exited with 1.
After the cold start, well within `gap_s`, the request was saved as `lapsed`, and another request was `created` with its address.
Then the first VM arrived. Two VMs ran with one address, and the first request still read `lapsed`. With no power cut the rival is refused, and the first is `created`.

**The promise.** No address is given out twice. A `lapsed` request has no VM.

**Cause.** It is akin to [traceless-create-lapses](traceless-create-lapses.md), but the job never gets a `shows_by`, so waiting for that does not help.
`end_jobs` in `facts/eras.py` drops the task, and the outcome is ignored. `_may_yet_act` in `agent/core/commands.py` drops the pending create of
an outcome with `NO_TRACE` at once. So nobody waits for `gap_s`. By reading, a restore that loses the job does the same.

**Fix.** The agent says that it is unsure until `gap_s` after such a create, to every session but the one that ordered it.
The earlier fix did so only in a new generation. We guessed that it covered this find, but a power cut keeps the generation, and the test still failed.
That fix's test in tests/agent/test_holds.py expected no doubt in the same generation. It now expects one.

**Cost.** A reconnection within `gap_s` of a failed create delays what needs that host's word, for the rest of the gap.

**Tests.** tests/outsider/test_traceless_create_in_a_power_cut.py and tests/agent/test_holds.py.
