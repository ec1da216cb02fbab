# One large decision stopped the store

**Found by** an independent tester (a model): `clients/large_decision_stops_the_store`. Fixed.

**How it showed.** A `seal` that named a subnet five million times was logged, and no replica answered again until a cold start.

**Cause.** Only the lists of hosts and racks had a bound.

**Fix.** `check_form` bounds the lists of any decision before it is logged, whatever their names. `seal` judges a subnet once.
Addresses and pools have a lower bound, since each address needs a verdict.

**Tests.** tests/api/test_bounds.py finds every list of every decision from its type, so a new one is covered too. The script is right, with its control.

**Cost.** A `release` of over 10,000 named addresses must be split. The time of a decision at its bound was not measured.
