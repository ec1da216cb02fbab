# Where the manual contradicted itself or the product, which side was wrong?

**Problem.** Independent testers (models) listed 27 pairs of statements in 0.5.0 that cannot both hold, and 16 that an operator would find untrue.

**Rule.** The product is mended, unless the sentence was a slip. A promise is narrowed only where no program could keep it. Each row was settled by reading today's pages and code.

## The manual against itself

| | Subject | Settled |
| --- | --- | --- |
| X1 | What answers with no quorum | Slip. The cluster's routes read nothing from the store, and promise 2 now says so |
| X2 | An open provision at an upgrade | Slip. An upgrade is a cold start, so it lapses unless it has made its VM |
| X3 | Whether a 503 has an effect | Product. One that may have an effect has the code `uncertain` |
| X4 | "Nothing was changed" after a bind | Both tables now name the exception. Undoing a bind unasked would break promise 1 |
| X5 | Promises against known issues | The promise stands. Each known issue is a bug, and promises.md begins by saying so |
| X6 | What old or empty disks need | The README links to where the promises end. Those conditions are about a majority, or about no crash at all |
| X7 | Promises through a restore | Impossible for what no disk has. The sentence above the table now says what its row does |
| X8 | Five promises or seven | The README is a summary, and lacked promise 5 |
| X9 | An old controller costs nothing | The row now says which agents refuse it. [The rest is impossible](fresh-signatures.md#what-is-impossible) |
| X10 | The repair removes nothing unseen | Slip. OVN's northbound database is neutron's own record, not a sighting |
| X11 | Whom a cold start waits for | Slip: every voter |
| X12 | An empty disk at a cold start | The changelog tells of 0.4.0. replicas.md and promises.md agree on today's rule |
| X13 | Two minutes, or 15 s | Both: the request waits, and its caller hears `uncertain`. architecture.md now has both |
| X14 | `gap_s` of a host that never reported | Slip. The runbook now has that case |
| X15 | A chosen id never doubles a living VM | It holds for a repeat. The assumption is about the same id with another `vm`, after all trace of the first has gone |
| X16 | A repeat is always safe | Slip. The paragraph is about ids with an era, and now says so |
| X17 | Outcomes after a restore | As X7 |
| X18 | Repeats in `changes` | Product, in 0.5.0. The other line is 0.4.0's changelog |
| X19 | What can be `reserved` | estate-format.md lists what the drill's checker judges, which is no subnet. A volume is reserved through its attachment |
| X20 | A drill's outcomes | Slip. It now says why three of the API's do not occur |
| X21 | The presets | Slip. The help names `libvirt` |
| X22 | What needs the signing key | Slip. setup.md lists a client's uses. A change of members takes the key from the site's folder |
| X23 | Whether the console has TLS | Slip. Only `rollcall console` is plain HTTP |
| X24 | `write-off` for the role `read` | It changes nothing, and api.md now says what it does |
| X25 | What the time of day judges | Slip. The row lists all five |
| X26 | A figure that no checker judged | The README's figures are now those of judged runs |
| X27 | An old link in the changelog | It tells of 0.4.0. The link should lead to "A volume's kind" |

## The manual against the product

| Page | Subject | Settled |
| --- | --- | --- |
| Runbook, step 9 | No `standby --backup` | Product: reservations are held until a backup has them. The step is added too |
| Runbook, step 3 | `rebuild --backup` drops a standby's backup | Product: `other-backup` |
| Runbook, step 8 | `plan leftovers` exits 3 with none | The step now says so. Exit code 0 would let a script apply an older file |
| Runbook, step 5 | `retire` omits a newer backup's VMs | Product |
| standby.md | A backup with no subnets or addresses | Product |
| standby.md | `subnets` | [Product](bugs/ready-but-no-address.md) |
| standby.md | Drift of a VM that changes daily, or after a late hand-back | [Product](bugs/restart-hides-drift.md), both |
| standby.md | Set aside until mended | Product |
| handback.md | Hosts that stay held | [Product](releasing-machines.md) |
| handback.md | A script's daemon does not start | Product |
| handback.md | What `compare` finds | [Product](bugs/compare-passes-lost-limits.md) |
| handback.md | `plan hold` after a late hand-back is cancelled | The command no longer advises what a standby refuses |
| queue.md | A colleague's assignment | [Product](bugs/choices-ignore-an-assignment.md) |
| cli.md | Exit code 3 after a swap or a close | Product. `standby` checks before it swaps. `handback --backup` compares before it closes, which costs one more comparison, and exits 1 if only the second fails |
| `snapshot restore` | `epoch advance` on a standby | Both commands now say that a standby needs none |
| api.md | A saved refusal's outdated advice | It now ends by saying to ask under a new id |
