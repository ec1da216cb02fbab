# The drill failed a store that rightly kept a scope open

**Found by** CI, in the estate `flapping`, and traced by an independent tester (a model): `chance/checker_blames_an_open_provision`. Fixed.

**How it showed.** "Scope rack:r1 is open, but everyone in it has answered and nothing in it is unknown". A kill had caught a create, which stayed `uncertain`.

**Cause.** The checker placed an unknown row in a rack only through a machine that holds it. An open provision's rows are on no machine.

**Fix.** While the export has such rows, each uncertain provision explains one rack where its VM may be, and its volume's node.
The tester's sketch excused every rack in the subnet's reach, which is the whole cloud for a wide subnet. It also used `Subnet.reach`, which has only one host of each fate, and so omits racks.

**Tests.** tests/estate/test_check_open_provisions.py has two right exports and four wrong ones. The script is right, with its control.
`flapping` now abandons what a kill caught before it demands `complete`, and fails if any other VM needed that.

**Cost.** A provision that named no host can hide one wrongly open rack, if its own is open for another reason or it has ended since its answer. `flapping` runs 61 more commands.
