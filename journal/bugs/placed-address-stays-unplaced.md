# An address stayed reserved in every subnet after its bridge was named

**Found by** an independent tester (a model), who added `networks` after the first start, as the playbook advises. Fixed. It gave no wrong answer.

**How it showed.** Each guest's address had first been reported under `*`. That row ended, but no backup and no release cleared it, so `readiness` warned for ever and `compare` had a finding for each.

**Cause.** A port whose host cannot see all its addresses keeps each that it has ever shown. That rule took the row under `*` for a second address.

**Fix.** Such a row is no longer kept once its port has shown the same address in a named subnet. The row there is kept in its place. The old one goes with a release, or with a standby's second backup.

**Test.** tests/standby/test_address_gets_its_subnet.py.
