# After an upgrade, a release that 0.3.0 took beside a silent host passes for a proof

**Found by** an independent tester (a model), part: the operator's tools and the clients.

**How it shows.** Under 0.3.0 a VM leaves its host with no cause, for one that is silent. The registrar drops its binding, and the operator runs
`release --all`. After the upgrade the VM reads `unknown`, but its address reads `absent`, and is given to a second VM. With the same steps
on this version, the address stays `unknown` and is refused.

**The promise.** 4 and 5, and rule 5 of docs/evidence.md. The release was 0.3.0's fault, but the wrong answers are this version's, and the changelog does not warn of them.

**Cause.** `releases` in `rollcall_v04/from_v03/words.py` makes a `Proof` of each old release, unless a host was attested at the time. 0.3.0 also released
wherever a registrar was trusted, and its `released_rounds` counts only the hosts that answered.

**Fix.** The proof of an old release goes no further than the last call that every host in the subnet's racks has answered, or with no rack.
A host that has answered since has said what it holds. Doubting every release beside any silent host would undo those of other racks.

**Cost.** Such addresses read `unknown` until the host answers or is retired, and then need another `release`. A store that was converted before this fix keeps its proofs.

**Test.** `tests/outsider/test_upgraded_release_beside_a_silent_host.py` (set `ROLLCALL_ALL_ESTATES=1`).
