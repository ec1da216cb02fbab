# A second hand-back erased the first's reports

**Found by** an independent tester (a model). Fixed.

**How it showed.** Both wrote to `./handback`. Afterwards nothing named the VM that the first incident had made for a customer.

**Cause.** The command replaced its folder, and the store keeps only the last incident's deeds.

**Fix.** Records of another generation move to `generation-N` in that folder first.

**Cost.** The disk that they take.

**Tests.** tests/handback/test_command.py. The tester's script is right now, and so is its control.
