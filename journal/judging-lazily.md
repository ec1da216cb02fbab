# Judging a key when something needs it

**Problem.** At ten times Larkspur, judging keys was the largest item on the rules' thread, and the last roll call took 3 to 4 s.
With 30% of the VMs in conflict, every read waited 10 s for it.

**Method.** `python -m benchmarks.replay` applies the log of a real drill at ten times Larkspur, and times the thread. Other work
kept the machine at a load of 50 to 500, so only figures from one sitting compare. Each is one run. Every version gave the same
digest of its answers.

## Why keys were judged

A read waited until all keys were judged, and a storm has reads throughout. So a VM that moved was judged when it left, when it
arrived and when its host answered, each time with its ports and some 17 addresses. Nearly all of those turn out to be no trouble.

| Change | Judging, CPU s |
| --- | --- |
| Before | 6.8 |
| Batches, but everything is still judged every 50 ms | 6.4 |
| Nothing is judged until it is asked about, or the roll call is over | 2.2, of which 0.75 after the last answer |
| Claims without a binding are sought in one scan, and unchanged subnets are passed over | 2.0, in a slower sitting |

Batches gain nothing by themselves, because a turn brings too few keys to pay for numpy's calls. The aim was a quarter, and this
is about 30%. What is left is 0.6 s of finding which networks the moved ports are on, which costs 1 ms a turn however few they
are, 0.35 s for 9,000 volumes of which most are multi-attach, and 0.2 s of spelling keys.

## What is kept

- **A question judges its own key,** after the port and the VM above it (`World.troubles_of`). Whether a registrar can be trusted
  depends on a whole subnet, but on no parent, so it has a short path of its own, which stops at the first unbound address.
- **The rest waits** until the first roll call is answered, or until no row has changed for a second. `status` meanwhile counts
  the conflicts found so far, and says so. While the call is under way, idle time goes to volumes and to the search for unbound
  claims, which answers seldom change. A settled `status` waits up to 3 s for the whole count.
- **A sieve** drops the ports and addresses in which no rule could find anything (`batches.py`). It is the one place that repeats
  conditions of the rules, so `tests/ledger/test_judging.py` compares it with judging each key alone.
- **Kinds.** Other keys with the same reports, endings and parent are judged once for all. That holds no rule. It rests on a
  64-bit hash of those traits.

We did not stop storing the troubles that ports and addresses inherit. It would save most of the work in a cloud full of
conflicts, but the census, scopes and history all read them.

## Two mistakes

- **Forgetting history was not a change.** A port that was judged just before its rows were dropped kept that verdict on a replica
  that judged eagerly. A lazy one judged it again afterwards, for its parent's sake. They agreed only while dropping rows changed
  no verdict, and a new rule broke that within minutes. Now a dropped row makes its key due everywhere.
- **One caller can undo it all.** Counting scopes and the cloud's state in `status` still asked for every key, which made one step
  of 100 ms at Larkspur's size, and of 1.2 to 1.9 s at ten times that on separate machines. Both now take a scope as not complete while keys are due.

## One key with thousands of rows

Choosing the row to show compared each host's row with every other host's. So one read of a VM on 4,000 hosts held the store for
13 s, and one of an address on 20,000 ports for 74 s. `latest.py` now sweeps the rows once, and those take under 0.1 s and 0.15 s.
In 180,000 random histories it chose the same rows as before. It differs where one host has two current rows for a key: the old
code let the newer stand for both, and so showed some rows that the rule holds back.

## What is left

With 36,000 VMs in conflict, judging their 750,000 keys took 13 to 19 CPU s on the busy machine, in slices of 0.1 s at most.
Reads do not wait for it, but `queue` and `diff` do if they come within that time. Afterwards the queue's first page took 4.1 s.

`benchmarks.awkward --sizes 10` ran once on that machine for four shapes: one VM on 4,000 hosts, one address on 20,000 ports, 30,000
stopped copies, and a disk that 10,000 VMs share. No read beside any command waited over 129 ms, and the first rebuild took 1.9 s,
where it had taken 28. `explain` took 1.0 s at most. `report` took 4.5 to 6.2 s, and `list vm --all`, `export` and `queue --json`
each took between 5 and 6 s on one shape.
