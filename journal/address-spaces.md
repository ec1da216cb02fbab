# Addresses belong to a network

**Problem.** The ledger keys an address by subnet and address. Three small estates showed that a subnet's id is the wrong
identity: a subnet made again under a new id, a range added over a subnet whose registrar was silent, and a /25 inside a /24.
Each gave out a live address. The first needed no fault, and nothing noticed afterwards. Pools were ignored, and a gateway
was known only from the one row that described its subnet best, so an agent's row hid the backup's.

| Option | Why not, or why |
| --- | --- |
| Key rows by network and address | The network comes from another row, which may arrive later, change, or never come. Rows would have to be indexed again, 20 million of them at ten times Larkspur |
| Index every address by its text as well | A second index over all rows. Where tenants all use 10.0.0.0/24, every row has company, and all would be judged in Python |
| Refuse to provision where subnets overlap | It finds no conflict, and a stale row of the backup would close a subnet for good |
| **Keep the keys, and work out which subnets can meet** | Chosen. Subnets are few. Only rows of those that can meet are looked up under the other id, many at a time |

These were weighed on paper; only the last was built. `spaces.py` has the rule, and `crossings.py` all that it needs of the rows.

**A subnet that nobody describes** is placed by its addresses' ports. Its range is unknown, so it may overlap anything of
that IP version on the network. What is remembered of such subnets only grows, and depends on when a replica merged. So it
only chooses where to look, and each answer is checked against current rows. `tests/ledger/test_addresses.py` compares a
replica that merges, compacts and restarts at random with one that merges once, and both with a naive model.

**A subnet's row does not outrank its ports.** At first only subnets that nobody describes were placed by their ports. A row that
stated the wrong network then hid its addresses from the real one, and the backup's addresses under an undescribed id were matched
with no other id. Now every address is placed, the backup's too. Looking a candidate up under every subnet's id instead would need
nothing kept, but where tenants share a range it would judge thousands of rows in Python for each request; that was not built.

**`subnet add` over such a subnet is accepted.** Refusing was the first plan. But on real machines a network that is newer
than the backup may have no description at all, and adding its range is the only way to provision there. It would also
protect nothing if the claims arrived after the decision. So the check is made at each provision.

**What it costs.** `python -m benchmarks.address_spaces ESTATE`, on the `larkspur` preset with seed 1 and one rack dark, once,
on a busy 32-core machine, in CPU time:

| The backup | Reported subnets that are open | Without the rule | Time spent on spaces in the whole rebuild | Longest step |
| --- | --- | --- | --- | --- |
| As it is | 409 | 409 | 172 ms | 24 ms |
| Only its hosts | 409 | 409 | 161 ms | 21 ms |
| With another id for every subnet | 210 | 409 | 1,112 ms | 293 ms |

The first row took 7 ms while only undescribed subnets were placed, and 296 ms while every row was sorted to find examples.
The last row is the worst case: every subnet was made again since the backup. An old subnet with no registrar has a reach that
only the backup states, which counts as fleet-wide, so the dark rack closes its successor too. Taking the successor's reach
for both would keep those open, but nothing shows that the old subnet is gone: only its holders see it, and they may be the
dark ones. `attest` reopens them.

**A volume's second id** is the same kind of fault. Renaming rows as they arrive would need the backup first, and an agent's
differences and an operator's approvals quote rows exactly. So rows stay as reported, and a look-up returns those of both ids.
If storage has an image under each id, that is a conflict: the backup is too old to say which one holds the data.

## The rule, case by case

A subnet that nobody describes could have any range, so it overlaps everything on its ports' network.
One whose network nothing shows may be on any, so it and those that overlap it need each other's proofs, but bind nothing at each other's registrars.
If a port is on another network than its subnet states, its addresses count on both. Lists and exports show an address that is
in use once, under the subnet that its holder names.

A gateway address is never released. `::ffff:10.0.0.1` is `10.0.0.1`. A registrar's row for one of its own VMs is both a binding and that VM's claim.

Likewise a volume is one volume under its own id and under the `backend_id` by which storage knows it.

No plan removes a binding while a host could be holding its address. That is checked at the draft, and again before the step. It could if:

- It claims or holds the address, under `*` or any subnet that may be on the same network. The bound port's own rows count under every id.
- A port left it with the address and is still moving, or the bound port is moving or in conflict.
- It has the bound port, and is `unsure` of its addresses or of that VM's ports. If no host has the port, any hypervisor in the subnet's
  reach that is unsure of its addresses counts.

In a conflict this leaves out the side that stays, claims that the plan takes away first, and what a switch holds for a port that it lacks, as a
second DHCP server does.
