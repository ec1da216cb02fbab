# A version in a column named after a gateway blinds a script's host

**Found by** an independent tester (a model). Fixed.

**How it shows.** A script's subnet has `gateway_firmware: 4.28.3M` beside a good `gateway_ip`. The host is blind, because that "is not an IP address".

**The promise.** A script's further columns are attributes. No answer is wrong.

**Cause.** `_gather_gateways` in `agent/machines/script.py` reads each column with `gateway` in its name, and `read_gateways` takes three dotted numbers for an address.

**Fix.** In a script's own columns, three dotted numbers count as a mistyped address only if the first two are the subnet's.

**Cost.** A version of four numbers still passes for an address, or for a mistyped one.

**Test.** tests/outsider/test_scripts_own_columns.py, with its control.
