# Why are three plain requests in ten not granted around a restore?

## Problem

With [holds](holds.md), the share of plain requests that the simulator's `restores` seeds do not grant rose to 29.5%, and its ceiling was raised from 20% to 31%. Nobody had counted the causes.

## The causes

Seeds 100 to 123. The stories differ a little between the columns, since timing shifts and the seeds gained [changed VMs and more rivals](marked-vms.md#tests).

| Cause | Before | After | Needless? |
| --- | --- | --- | --- |
| Refused within a `gap_s` of 12 s, after an agent's restart or a `retire` | 27 | 7 | Yes, if that was all. Of those left, the ones that we traced also lacked a roster or a silent host |
| Refused, as the store was rolled back and not yet advanced | 9 | 8 | No: the newer store may still run |
| Lapsed, as it was open at a cold start | 8 | 14 | No: that is [the price of eras](eras.md#costs) |
| No host described its subnet | 1 | 1 | Not traced |
| **All** | **45 of 147, 30.6%** | **30 of 134, 22.4%** | |
| The same, with no host silent | 27.1% | 19.4% | |

Two of the 27 came from the new wait for [a random UUID after a known loss](marked-vms.md#a-random-uuid-under-a-new-request-id).

## The change

The store refused at once in any gap, since the default of 300 s outlasts every caller. But it knows each `gap_s`. Now a request waits if all that it lacks is the end of gaps of up to 15 s,
which is less than a client's 20 s. Waiting only for agents gave 25.2%.

This helps only a site that declares a short gap. Under libvirt there is none, and at 300 s the refusal is still immediate.

## What is left

The ceilings are now 25% and 22%, not the 20% and 16% of before. Rolled-back refusals and lapses alone are 16.4%, and both are promised.
`unknown` reads did not change: what may be in the air must read so.

## Why 15% is out of reach

The count now takes in every plain request, and 66 of 144 are not granted. The goal was 15%. Each of those was traced, by the simulator's own knowledge of what was done to the hosts.

| Cause | Requests | Could a safe store grant it? |
| --- | --- | --- |
| A script that does not print `queued` lost its agent's files around a cold start, and nobody has run `abandon HOST` | 45 | No. A forgotten create may take any address or VM id, and in the profile `late` such creates do land |
| Open at a cold start, and so lapsed | 11 | No. Its era may go on in another history |
| The store is rolled back, and nobody has advanced the epoch | 7 | No. The newer store may still run |
| Others, each within a `gap_s` | 3 | At most these |

So 63 of 144 are refusals that the promises demand, in stories that wipe agents' disks at most restores and whose operator speaks only between episodes. Reaching 15% would take a gentler story or a weaker promise, and neither is a gain.

Two ways to end the first row were weighed. Copies of each order on other hosts, as reservations have, would add a sync on a second host to every create, and these stories often wipe all hosts at once.
Lifting the doubt once every other agent has vouched fails because only the forgetful host synced anything for that create.

One real loss did turn up beside it, in `benchmarks.upgrade`. A client that met a starting store kept the id of the era that had just ended, and beside a dark rack that request stayed `uncertain`.
A 503 `no-quorum` means that nothing was taken, so the client now makes a new id. Of about 700 provisions through two outages, 52 to 62 had stayed uncertain, and now 6 to 10 do, in three runs each.

## A wrong guess

We expected each refusal to become a grant. But in these stories the next cold start comes within seconds, so some of the waiting requests lapse instead.
They would have counted against the ceiling for lapses outside gaps, so a request that is *sent* in a gap now counts as within it. That share was 100%, is 52%, and has a ceiling of its own.
