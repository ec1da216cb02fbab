# `rebuild --observe --roster FILE` confirmed the roster for good

**Found by** a model that read the manual against the code.

**How it showed.** The operator asked only to look, but the list of hosts counted as whole from then on, and each row proved its host's rack. With a stale file, the real
rebuild could call a scope complete, or give out an address, without a host that the file lacked or misplaced. Only a line in docs/cli.md warned of it.

0.3.0's runbook said to give `--roster hosts.csv` in place of a missing backup, and that `--observe` shows mistakes while they are "still free to mend". So its readers
had reason to try an unchecked file.

**Cause.** The client sent the same decision with either kind of order.

**Fix.** With `--observe` the roster is marked `observed`. Its rows count as a backup's do: the hosts are expected, and nothing is proven. The next roster that comes with an
order replaces them. A roster in a stored log has no such mark, and stays confirmed.

| Option not taken | Why |
| --- | --- |
| Refuse the two options together | 0.3.0's commands would fail |
| Send no roster | The observation would not show which of its hosts are silent |
| Forget its hosts at any real order | The store would stop waiting for a host that it was told of |

**Cost.** Whoever gave the roster only to the observation must give it to the real rebuild too, or run `roster confirm`. The queue asks for that where it is needed.

**Test.** `test_a_roster_that_is_only_observed_confirms_and_places_nothing` in `tests/ledger/test_late_requests.py`.
