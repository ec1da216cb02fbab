# A subnet whose registrar was retired stayed closed for good, even when sealed

**Found by** an independent tester (a model), part: ledger.

**How it showed.** The seal succeeded and the subnet was `complete`, but each provision was refused: "The registrar does not answer".

**Cause.** A subnet that has a registrar binds there first, under any proof. Its last row still named the retired host.

**Fix.** Once it is sealed, such a subnet binds nowhere. Until then the refusal and a queue item name `seal`. It does not fall back
to a roll call by itself, since a VM there gets no DHCP lease, and the operator should know.

**Tests.** `test_a_subnet_that_has_lost_its_registrar_opens_once_it_is_sealed` and the case `registrar` in
`tests/ledger/test_queue_commands.py`.

**Cost.** None.
