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

MEASURED

## What is left

- An agent of 0.6.0 leaves no holds for its successor, so a hypervisor with a `gap_s` and no journal is unsure for that long after its upgrade.
- The playbook adds the time of two tasks between the stop and the start.
- The benchmark's agents are simulated, and were of the new code from the start. tests/outsider/test_upgrade.py replaces real ones under load.
