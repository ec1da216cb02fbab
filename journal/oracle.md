# An oracle for restores and requests

## Problem

The rules for restores, requests, migrations and leases are to be replaced, and nothing could tell whether new ones were right. With seven rules for restores
switched off, 624 seeds of [the simulator](simulation.md) still passed. There were three reasons:

- Only 8 of CI's 224 seeds restored the store, and none twice. No request was repeated afterwards, and no migration was aborted.
- The checks skipped every request from before a restore, and all that was made after the copy.
- They excused a wrong `absent` wherever the fourth rule gives one. So they agreed with today's mistakes, and would go on excusing them under a better rule.

## Options

| Option | Why, or why not |
| --- | --- |
| Narrow the excuses | Each one restates a rule. Nobody sees how often it fires, or notices when it is no longer needed |
| Fail on every breach | Over half of the seeds with restores would fail today, each at its first known issue, and hide whatever came after |
| **Find every breach, and then name its cause** | Chosen. A known cause is recorded and the run goes on. Any other fails it |

## Design

The checks know only the truth, what callers were told, and what the API reads. They call `sim.breach`, which asks `known.py` for a cause.
Only `known.py`, `lookalikes.py` and `grounds.py` restate today's rules. To fix an issue is to delete its lines there, and its entry in `test_known.py`.
`owed.py` keeps the assumptions: the operator's word, clones, and hosts or addresses that nothing names.

| Must hold | Checked as | In |
| --- | --- | --- |
| One request, at most one VM | Across all histories: no second create, no create after a refusal, no refusal after a create, and `created` names the request's own VM | `receipts.py` |
| No request acts outside its era | The create was committed under the `cold` entry that was current when the request was first sent | `receipts.py` |
| Nothing that lives reads `absent` | What *any* history has shown stays owed, wherever it is, and however it left | `answers.py` |
| Nothing rests on an unknown | No address, volume or VM id is in use when it is granted. No VM is `absent`, nor the cloud `complete`, while a known hypervisor is unheard in this era | `promises.py`, `answers.py` |
| `apply` calls no rule | No function of `replica/rules` runs while a log is applied | `test_known.py` |
| No answer is over 10 s old | A caller reads every VM each 0.4 s. What reads `live` was so within 10 s of the question | `answers.py` |

A lucky grant, which rests on an unknown but hits nothing, is not seen. Nor do sources declare a longest gap yet: the simulator's is `pace_s + gap_s`.

| New profile | Story |
| --- | --- |
| `restores` | Two episodes. The store is copied, also in the middle of a create that then fails. VMs are made, moved and deleted, and hosts retired. Agents restart or are wiped, and hosts go dark. Then comes a restore to any earlier copy, or a power cut. The epoch is advanced early, late or never. Rivals ask for the same VM ids, addresses and volumes, every request is repeated, and the power may fail again |
| `aborts` | Many migrations, of which some are aborted. In 3 of 10 seeds the hosts are as under libvirt |
| `stalls` | VMs change just after a scan. Then hosts, gateways, the leader, the disks or the batches stall |
| `dense` | Most kinds of stale backup at once, with many requests |

    python -m tests.sim.mass mix fresh 20000        # on all cores: breaches by cause, and needless answers
    python -m tests.sim.mass mix fresh 20000 --strict   # a known issue fails it too
    python -m tests.sim.gate "a rival may be the maker"   # a seed that catches this mutation

A change to the product shifts every seed's timing. So each part of a `restores` story draws from a stream of its own, and a pinned seed is only where a test
begins to search, over up to 150.
