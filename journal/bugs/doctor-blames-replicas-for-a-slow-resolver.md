# With a slow name server, `doctor` says that every replica has failed

**Found by** an independent tester (a model). Open. It is what is left of [slow-resolver](slow-resolver.md).

**How it showed.** The first of two name servers was down, so each lookup took 5 s. `status` said "5 of 5 working". `doctor` said "failed, no answer" of all five.

**The promise.** `doctor` names each fault of a sick replica (docs/replicas.md). These had none.

**Cause.** Probably that the time for each replica's answer includes the lookup. The code was not read.

**A fix to try.** Look the name up first, and warn of a slow lookup.

**Test.** tests/outsider/test_doctor_and_a_slow_resolver.py
