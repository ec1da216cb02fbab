# The store keeps the id of every subnet that has had an address

**Open.** It costs a little memory, and gives no wrong answer.

**Found by** a test that walks every container of a standby while subnets come and go.

**How it shows.** The subnet's rows go, and no list or scope has it. Its id stays in `Notes.subnet_numbers`, `Moves.vanished` and seven
caches. From 2,500 such subnets to 10,000, the snapshot grew from 26 kB to 53 kB, with ids that compress better than UUIDs would.

**Cause.** The C kernel files addresses by their subnet's number. Each replica compacts its rows when it likes, so none may renumber.
A fix would free numbers by an effect in the log, and use them again.

**Test.** `tests/standby/test_ageing.py::test_so_do_subnets_that_come_and_go`.
