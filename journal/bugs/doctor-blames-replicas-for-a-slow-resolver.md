# With a slow name server, `doctor` says that every replica has failed

**Found by** an independent tester (a model). Fixed. It is what is left of [slow-resolver](slow-resolver.md).

**How it showed.** The first of two name servers was down, so each lookup took 5 s. `status` said "5 of 5 working". `doctor` said "failed, no answer" of all five.

**The promise.** `doctor` names each fault of a sick replica (docs/replicas.md). These had none.

**Cause.** The 4 s for each replica's answer included the lookup.

**Fix.** `doctor` times a lookup first, warns if it is slow, and gives the replica twice that much longer.

**Test.** tests/outsider/test_doctor_and_a_slow_resolver.py
