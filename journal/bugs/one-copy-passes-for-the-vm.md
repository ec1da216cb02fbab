# Lists and the report show one copy of a VM as the VM

**Found by** an independent tester (a model), in Chromium. Fixed.

**How it shows.** A VM runs on two hosts, and one is cut off. It reads `unknown (unreachable)` with one host, which may be the one that answers.
And where two copies differ in name, project or size, search, lists and the report give one copy's, unmarked. The state is `unknown` in both cases.

**Cause.** `verdicts.judge` says `conflict` only while two sides answer. A reading and a row of the export hold one side's fields, and do not say which are disputed.

**Fix.** queries/sides.py names the fields on which hosts' last reports differ, whether or not those hosts answer. A reading and the export's VMs have them as `disputed`.
`get`, `list`, `search`, `explain`, `diff`, the console and the report show no value for them, and a resource's page sets the sides next to each other.

The reason stays `unreachable` while one of two hosts is silent, since the VM may have migrated from there.

**Cost.** One lookup for each unknown row of a list. JSON and the export still carry one side's values, for programs that read them.

**Tests.** tests/report/test_claims.py, and in Chromium tests/console/test_sides.py.

## Smaller finds of the same tester

| Was | Now |
| --- | --- |
| "Holds up" stopped at 20 scopes | It leads on to all scopes |
| The queue lacked the CLI's caveats, and an unnamed id its warning | Both are shown |
| A reserved VM's name or MAC was not found | It is. Hosts and racks are still found only as they are spelt |
| Drift left out an address's subnet | Drift and Changes name it |
| A newly bound address "has been in use" | It "is bound to a port" |
| A customer's report had empty cells | They say "(nothing to show)" |
