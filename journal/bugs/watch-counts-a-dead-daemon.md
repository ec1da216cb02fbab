# A batch passes its watch while its daemon is down

**Found by** an independent tester (a model), on real processes.

**How it showed.** A released daemon crashed at once, and came back after the watch. The batch passed, the next was released, and the VM that the first daemon then stopped went unnoticed.

**Promise.** A batch passes once its daemons have run for `--watch` seconds.

**Cause.** The leader looked for the daemons only at the two ends of the watch.

**Fix.** It looks throughout. If one has ended, the watch begins anew once all run again. The fourth such end stops the hand-back, or a daemon that keeps crashing would keep it waiting for ever.

**Cost.** Each crash costs up to one more watch. A daemon that ends and returns between two scans is still not seen.

**Tests.** Two near the end of tests/handback/test_batches.py. The tester's script is right with its control.
