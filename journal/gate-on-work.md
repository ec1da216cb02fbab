# A gate that counts work

**Problem.** One fix of 0.6.0 made each read of an address [spell whole subnets](bugs/undescribed-subnets-are-spelt-again.md). At ten times
Larkspur the rebuild went from 17 s to 57 to 100, and no test noticed. The benchmark that would have shown it had crashed for as long.

| Option | Why not, or why |
| --- | --- |
| A timed test | It fails on a busy machine, and passes on a small cloud |
| Count instructions, with callgrind or `perf` | Too slow for every run, or not available in a virtual machine |
| Count Python calls | A loop with no call in it is free |
| **Count lines run, cells spelt and peak memory, at two sizes** | Chosen. Each sees a kind of loop that the others miss |

Lines are the `line` events of `sys.settrace` in Rollcall's own files. Cells are those that `Columns` turns into text, which C does in one
line. Memory is `tracemalloc`'s peak, to which numpy reports, so a pass over a whole column shows by its temporary array. A pass in C that
allocates nothing is still unseen.

`tests/work` builds clouds of 4 and 32 racks in five predicaments, and logs an idle entry before each request. **That entry matters:** the
faulty cache lasted for one position of the log, so repeated reads of a quiet store were cheap. A count must stay under its budget in the small
cloud, and must not grow in the large one. Budgets are about a third above what was measured.

| Lines, in 4 and in 16 racks of 10 hosts | Settled | In a storm with undescribed subnets |
| --- | --- | --- |
| A host's first report | | 865; 865 |
| A later report | 1,701; 1,703 | 1,668; 1,670 |
| Reading a VM | 237; 237 | 205; 205 |
| Reading an address | 448; 448 | **1,166; 5,600**, and 960; 8,160 cells |
| Drafting a plan | 404; 932 | 301; 541 |

A plan looks at each host once, at 4 lines a host, and the gate allows that and no more. A provision did too, at 9, which the gate allowed
although it was [a third of the leader's planning in a storm](the-rebuild-in-0.7.0.md). It may now grow by 2, or by 7 where subnets may be anywhere.
The three cases of the read were strict expected failures until it was mended. The gate has since gained a sixth predicament, and counts `status`,
an answer and a look at a waiting request. It fails if that request does not sleep, or if hypervisors are counted anew for each check.

## Benchmarks that rot

Of the first eleven that we ran on 0.6.0, four crashed: `rules_thread`, `cover`, `dark_rack` and `address_spaces`. `recovery` hung, because its
made-up ports had no `port_security`, which 0.6.0 reads, and all its hosts had one machine's id. An independent tester (a model) found both causes.

`tests/benchmarks` now runs each at a tiny size, and fails if one is not listed. Those that play faults on a clock or start OpenStack take
minutes at any size, so they are in `make test-benchmarks`. We deleted nine that timed one rule on one ledger while that rule was being designed:
`address_spaces`, `availability`, `cover`, `dark_rack`, `feed`, `flights`, `lost_site`, `made_up_ids` and `row_steps`. The journal has their
figures, and c22241d1 their code.
