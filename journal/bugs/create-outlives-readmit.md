# A create begins on an attestation that was withdrawn

**Found by** an independent tester (a model), with the script `suspects/create_outlives_readmit`. Fixed.

**How it showed.** After `readmit`, a waiting request made its VM with the address of that host's guest.

**Cause.** `still_holds` asked who names the address, but not for its proof.

**Fix.** `proofs.lost_proof` asks again before each order, at the leave and for a repeated reservation. A host that answered the grant's call may fall silent afterwards. A first version forgot that, and put reservations in doubt whenever a host in reach was cut off.

**Cost.** One more proof for each order. Not measured.

**Tests.** tests/ledger/test_hazards.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
