# Faults that were seen, or read in the code, but not reproduced

None has a test or a known cause. All were noted by models, in the project's own checks or by independent testers.

| What | Where |
| --- | --- |
| Reads got no answer for up to 11 s after all five replicas restarted. Twice a restarted store of three took over 45 s to recover | Under load, on an overloaded machine |
| Four needless `unknown`s | The namespace schedule `partitions`, seed 709272 |
| A cold machine's first drill backed up under 2,000 reads a second, three times. Twice it failed its verdict | Last at 0907fe3 |
| A store's memory rose 36 to 58 MiB in an hour | The hour of churn |
| Four provisions that the evidence allowed were refused | 0.3.0 at ten times Larkspur |
| A lab's three neutron switch agents logged "Switch connection timeout" at set-up | Once, on an overloaded machine |
| test_bulk.py's churn test ran out of its 600 s, in the middle of its reads | Once, at a load of over 100 on 32 cores |
| A VM that was stopped just after its create left its request `uncertain` | Once. Twelve tries with an `exec` source were all `created`, four of them with the agent killed. It is `uncertain`, as documented, if the create broke off, or if the machine shows no address for the stopped VM. libvirt was not tried |

## In fourteen recorded loads

An independent tester (a model) recorded 358,000 requests through 500 faults, on four shared cores. None of these was traced or repeated.

- Reads took 15 and 19 s under heavy churn (seeds 12106 and 12109). It is probably overload, since a report costs as much as in 0.6.0.
- A deleted VM (12104) and a detached volume (12108) stayed `moving` until they were abandoned.
