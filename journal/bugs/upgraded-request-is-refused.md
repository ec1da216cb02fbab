# A request that made a VM under 0.3.0 can be refused after the upgrade, and then loses its outcome for good

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** A request made a VM under 0.3.0. After the upgrade its id was sent with the same VM id and more RAM,
and got `refused` (`vm-exists`) instead of `request-reused`. From then on the true first terms got 400 `request-reused`,
which says to send the first terms, while the VM runs.

The test, with its control, is `tests/outsider/test_upgraded_request_is_refused.py` (set `ROLLCALL_ALL_ESTATES=1`).

**Cause.** The conversion leaves `created_terms` empty, since 0.3.0 kept no request ids for created VMs.
`ledger/jobs.py`, `ask`, so records the other terms as the id's first, and `terms.check` comes before the look in
`created`.

**Fix.** Terms that made their VM under a release keep their outcome, whatever was refused under the same id since.

**Cost.** Other terms under such an id get `vm-exists` and not `request-reused`, since the release kept no ids.
