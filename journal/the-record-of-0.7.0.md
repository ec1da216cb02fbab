# What clients saw of 0.7.0, under load and faults

An independent tester (a model) extended [the recorded load](record-under-load.md) with holds, hand-backs, `plan reboot`, an upgrade from 0.6.0 and the everyday faults.
Five replicas, a gateway and 15 or 16 `exec` agents were real processes. The old checker was kept unchanged, and further rules were added. Together they caught all 38 planted violations.

## Ten fresh seeds on 2c798ff9

Each ran once, on a busy machine, and had a restore, reboots and a zombie store. Five had a hand-back, and one an upgrade. There were 446,957 requests and 530 faults. **None showed a wrong answer beyond the documented limits.**

The checker flagged 512 things, and each was traced.

| Flagged | Cause |
| --- | --- |
| 377 | A backup's paused VM that no host shows reads `reserved` and stopped, by design |
| 92 | The feed ends with the hand-back |
| 17 | A VM or volume stays `moving`, as the [known issues](../docs/known-issues.md) say. A documented cause was present, which does not prove that it was the cause |
| 11 | A request is in doubt: its create was cut short, its reservation was handed back, or it is of an earlier era |
| 10 | After a restore, a request whose VM was made and deleted reads `lapsed`, even if it had been told `created`. [The promises](../docs/promises.md) allow that, but a caller could take it for a wrong answer |
| 5 | The harness had not cancelled its reservations |

Two of the hand-backs were cancelled at the harness's deadline, since [`status` hid a renewal](bugs/status-hides-renewal-in-a-release.md). With its operator mended, four more fresh seeds (267,619 requests, 214 faults) all reached standby and a second rebuild, with nothing untraced.

Four more ran on 65642ea5, after a hold's plan had gained warrants, with nothing untraced. A second tester ran two more there (116,752 requests), and six stories aimed at that change, and found [one gap](bugs/held-then-dark-gets-no-warrant.md).

Of 628 plain requests outside hand-backs, 290 were granted, and 332 failed within 15 s of a fault of the store or of what their subnet rests on. Faults were nearly constant, so that measures no availability.

## What it found on the way

Four faults were in the new [warrants](warrants.md), and are fixed. In two earlier seeds a dark host's daemon destroyed a guest just after its rack returned, once 0.02 s before it was held. That race is in the README.

**Not covered:** real libvirt, OVN, Ceph and OpenStack, repairs, `recover`, unsynced writes, wrong clocks, hung disks, certificates and Larkspur's size.
