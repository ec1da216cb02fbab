# After an `epoch advance` and a later power cut, one silent host turned every refusal into `uncertain`

**Found by** an existing fault test, `rule_5_an_attested_host_keeps_its_vm_through_a_new_generation`, which 21a7d78 broke.

**How it showed.** A request for a taken address ended as `uncertain` (`history-lost`), although no history had been lost.

**Cause.** A restore is suspected if a host last reported before a cold start and before an advance. Their order was not looked at, but only an advance
that follows the cold start can be the answer to a restore.

**Fix.** Each advance notes the last cold start, and only hosts that last reported before that one count.

**Test.** That one, unchanged. **Cost.** None.
