# An address reads `live` on a host that has reported it gone, while its registrar is silent

Found by an independent tester (a model), whose part was the record of clients' requests.

**How it showed.** Under load, an address read `live` on a host that had been retired a second before. By script: the
registrar is silent, the old host is slow to scan, and the VM appears on a new host and ends there. The VM reads
`unknown` (`moving`), as rule 6 of docs/evidence.md says, but its address reads `live`, with the ended row of the new
host. With the registrar answering it reads `moving`.

**Cause.** `verdicts.trouble` drops an `overtaken` trouble if any of `Trouble.sources` is unreachable, expecting
`judge` to say `unreachable` instead. For an address, `Troubles._judge_addresses` puts the registrar among the sources,
but `judge` looks for silent hosts only among the claims. So it falls through to `live`.

Shown by `tests/outsider/test_silent_registrar_revives_address.py`.

**Fix.** `verdicts.trouble` looks at the hosts of the claims only, as `judge` does.

**Cost.** One more lookup for each overtaken resource that is read.
