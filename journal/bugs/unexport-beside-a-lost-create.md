# After a restore, a plan removes the export that a queued create needs

**Found by** an independent tester (a model). Fixed.

**How it shows.** A create with a multi-attach volume is uncertain on a host, and a restore loses its job. The agent tells of the create again. `plan delete` of the other VM with that volume there then also removes the export. The create lands and reads `created`, with a volume that is not served to its host. After a power cut the export stays.

**The promise.** docs/provisioning.md: a request gets all of its ports and volumes, or none. docs/agents.md: the agent tells every store of an uncertain action.

**Cause.** For any plan but `leftovers`, `_to_unexport` in `rules/grants/grounds.py` looks only at `reserved.volumes`, and not at `pending.creates`.

**Fix.** It looks at both, and for an export that is open to all, on every host.

**Cost.** The plan lapses at that step. If the create never lands, the export is left for `plan leftovers`.

**Test.** tests/outsider/test_unexport_beside_a_lost_create.py.
