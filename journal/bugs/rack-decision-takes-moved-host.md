# `attest --rack` and `retire --rack` take in a host that is known to stand in another rack

**Found by** an independent tester (a model), part: the operator's tools and the clients.

**How it shows.** A host has moved from r1 to r2 since the backup. It runs there, and is silent: it has no agent yet, or is cut off. The switch
of r2 lists its cable, and a confirmed roster may put it in r2 as well. All that stands in r1 is off. The queue says "Rack r1 (3 hosts): no answer",
and prints `rollcall attest --rack r1` and `rollcall retire --rack r1`. What either says of r1 is true.

- After the first, the subnets of r2 reopen, and an address that the host uses is given to a second VM.
- After the second, its running VM reads `absent`.

The item does mention the cable among its evidence, and the command lists the hosts afterwards, up to 200 characters.

**The promise.** 4 and 5. The operator's word is believed, but it was about r1, and the store knew that the host is awaited in r2
(docs/evidence.md, rule 2).

**Cause.** `meant` in `ledger/decisions/hosts.py` goes by `Topology.racks`, the rack on record. That is the backup's, or the agent's
setting, which a bundle copies from the backup and which outranks the roster. It does not ask `Cables.rival_racks`. The queue's
`_host_cause` groups in the same way. By the code, `meant` also takes in a host with no rack whose only cable, to r1, has been pulled.

**Fix.** `Cables.absentees` names a rack's silent hosts that a cable or a roster puts elsewhere, or that its own list leaves out. A word on the rack passes
them over, unless it names their other rack too, and so it does a host with no rack whose cable was pulled. If only such hosts are silent, it is refused with
`seem-moved`. The queue lists them under the rack that they went to, or under none, with `--host` commands. `readmit --rack` still takes in all.

A stored decision must keep its meaning, so the entries of orders and decisions have a new field, `wary`. The first that has it turns the rule on.

**Cost.** If a rack's switch stays up and drops the cables of hosts that were switched off, those must be named with `--host`, as the queue does.
A host that moved with no trace in any cable or roster is still taken in. Such a decision in mid-storm counts all cables in one step.

**Tests.** `tests/outsider/test_rack_decision_takes_moved_host.py`, and `test_a_word_on_a_rack_leaves_out_those_that_have_left_it` with the next two in
`tests/ledger/test_cables.py`.
