# A VM that left between its create and the next scan read `absent`

**Found by** an independent tester (a model). Fixed.

**How it showed.** A script made its VM, which left for another host at once. With no `changes`, no agent ever saw it depart, so none held it. It read `absent` until it landed, well within `gap_s`.

**Cause.** The request stayed `uncertain`, and its addresses `reserved`. But a read of the VM or its port never looked at open creates.

**Fix.** It reads `unknown` from when its create is ordered until a host shows it or the request is settled. In a store that has lost the request, the agent's own record of the create counts.
Making the agent unsure for `gap_s` would work too, but would stop every `absent` and every volume in the cloud for one VM.

**Tests.** The last two in tests/ledger/test_broken_creates.py.
