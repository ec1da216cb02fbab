# An export called a subnet complete and had an unknown address in it

**Found by** an independent tester (a model), part: the ledger's rules of evidence, leases, late requests and exports.

**How it showed.** While a provision had no outcome, the export had its address as `unknown`, and its subnet and the cloud as
`complete`. At the same log index `get` says `absent`. The load showed it in 21 scopes of exports. This breaks V17 and S32.

**Cause.** `store/pending.py` adds the rows to the export alone. Scopes and verdicts do not know of them.

[A later fix](readers-disagree-on-what-is-held.md) has replaced the one below.

**Test.** `tests/ledger/test_readers_agree.py`.
It replaces the finder's test on real processes, whose outcome depended on timing.

**Fix.** The module that adds the rows also opens their scopes: the cloud, the subnet and those that overlap it, the volume's storage
node, and the racks with a provision under way.

`get` still says `absent` and `complete`. That is true of its moment, whereas an export is acted on later, when the VM may exist. Teaching the
verdicts of pending provisions was not chosen: a cloud that provisions all the time would never read `complete`.

**Cost.** An export that is taken during a provision has scopes that are `open`.

These rows also changed `test_an_export_is_of_one_moment_and_appears_whole_or_not_at_all`. It now counts them apart, and allows one for each caller.
