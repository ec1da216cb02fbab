# An upgrade with one short outage

## Problem

Replicas went first, and refused every older agent. So nothing worked until the last of 4,200 agents was reinstalled. An independent tester (a model) listed that among the outages of 0.6.0.

## Options

| Option | Verdict |
| --- | --- |
| The new store hears old agents | Unsafe. An old agent's silence [passes for "nothing pending"](bugs/agent-of-0a492a1-is-admitted.md) |
| Replicas roll one by one | Unsafe. Old and new rules [split one log](bugs/mixed-builds-diverge.md) |
| **New agents speak to the old store, and then all replicas restart together** | Chosen. The old store is as safe as it was, and the outage is one cold start |

The agent speaks first, so it must know its gateway's version before that.

| Option | Verdict |
| --- | --- |
| Dial again in the old version once refused | The old gateway only hangs up, which a busy one does too. It would also log each agent as turned away |
| Always greet in the old version, and name the true one inside | Every gateway would have to read two framings |
| **The gateway names its version in the TLS handshake (ALPN)** | Chosen. It costs no round trip, and 0.6.0 names none |

No message is translated. Every field that was added since 0.6.0 is at the end of an array, and its decoders pass over those. Each was read for whether it carries a doubt.
`record`, `queue_listed_by`, `watched_s`, `succession` and `gap_is_assumed` are evidence that only the new store asks for, and it gets them in the baseline after its cold start.
The new doubts in rows, such as an image that cannot be opened, are told in words that 0.6.0 knows.

The version is an attribute of the host's row, since that is the one thing which the old store keeps and shows without knowing it.

## Measured

`python -m benchmarks.upgrade`: 4,200 agents with a dark rack, three replicas, 20 provisions and 500 reads a second, on 32 quiet cores. Each run had a fresh seed, and none gave an address twice or read a live VM as absent.
The gaps include stopping the old replicas.

| Outage | Goal | Provisions, six runs | Reads |
| --- | --- | --- | --- |
| The upgrade from 0.6.0 | 10 s | 5.1, 5.3, 6.2, 6.4, 7.0 and 9.6 s | 5.7 to 7.8 s |
| A power cut soon after it | 3 s: **missed** | 4.6, 4.6, 4.6, 5.1, 5.4 and 5.7 s | 3.8 to 4.2 s |

The worst of each is from a run whose machine waited 49 s in all for its host's processors. Before, an upgrade lasted until the last agent was reinstalled.
In the power cut the log had a leader after 1.3 s, and the store spent until 3.5 s loading its snapshot and applying the entries since. The agents' return takes the rest. None of that was tuned.

`python -m benchmarks.gaps 10 100` has two more rows, here from one run on four shared cores.

| Fault | 0.6.0, by an independent tester (a model) | Provisions | Reads | Goal |
| --- | --- | --- | --- | --- |
| A site is lost, and a third replica restarts cleanly | Until a person acts | 1.6 s | 1.4 s | 3 s |
| Quorum returns after 20 s beside two hung replicas | Up to 39 s, after 45 s | 3.3 s: **missed** | 0.5 s | 3 s |

A first version of the upper row killed the third replica under load, and the store stayed down. That is what [resuming](resuming.md) does when a write was still in hand.

## What is left

- An agent of 0.6.0 leaves no holds for its successor, so a hypervisor with a `gap_s` and no journal is unsure for that long after its upgrade.
- The playbook adds the time of two tasks between the stop and the start.
- The benchmark's agents are simulated, and were of the new code from the start. tests/outsider/test_upgrade.py replaces real ones under load.
