# The testers' 443 scripts, run before 0.7.0

Independent testers (models) wrote a script for each bug that they found in 0.3.0 (196), 0.5.0 (206) and 0.6.0 (41). Most had [not been run](finds-rerun.md) since before 0.6.0,
and the ledger, the hand-back and the repair had changed much. We expected regressions, and found none.

## Counts

Each script's last result, after the adaptations below. They shared five cores of a busy machine, up to a dozen at a time.

| Scripts | Commit | Right | Show their bug | Did not run | Not tried | Controls that were run, all right |
| --- | --- | --- | --- | --- | --- | --- |
| 41, of 0.6.0 | 62844afa; two that need a cloud on fc4ade41 | 41 | 0 | 0 | 0 | 41, two of them on b1558f11 |
| 206, of 0.5.0 | 62844afa; `owner_forgotten_with_history` on b1558f11 | 206 | 0 | 0 | 0 | 120, on 2c798ff9 |
| 196, of 0.3.0 | 62844afa | 196 | 0 | 0 | 0 | 167, on 2c798ff9 |
| Again: 87 of the 206, on the ledger, holds and the hand-back, and the four on systemd | 542aa285 | 91 | 0 | 0 | 0 | |
| Again: 36, on the hand-back and the repair or at first not right. None needs a cloud | 2c798ff9 | 36 | 0 | 0 | 0 | |

At the first try three scripts showed their bug, and 15 could not run, for want of an adaptation, of MySQL or of time. None was the product's fault.

## What was adapted

Only copies were changed, and no script expects less. Each change follows from a step under "Upgrading" in the changelog, but for the last three.

| Where | Change | Why |
| --- | --- | --- |
| The rigs that choose request ids | An id with no era gets the store's in front, once, and keeps it for each repeat | Such an id is turned down. `upgrade_from_first_release` keeps its plain id, since a store of 0.1.0 gets it first |
| `handback --no-compare` | The store's own export is the `--backup` | The option has gone |
| `handback --accept N` | `compare --out` writes the findings, and they are accepted if there are at most N | Likewise |
| `list_hides_values_equal_to_the_id` | `list --wide` | It looks for `project=2`, and so called the new columns a bug. They had both values |
| `host_memory_overrules_the_backup` | `readiness --no-provision` | Its host has no template, and it only reserves |
| `compare_passes_subnet_only_in_database` | The backup's vanished VM has `power=running` | With blank power it reads `reserved` |
| `override_accepted_with_quorum` | A restarted replica's marker is removed, as by a reboot | See below |
| The stand-in for Ceph in guards/ | It has an empty trash and no mirror | The probe now asks for both |
| `hand_back_freezes_a_customers_build` | The customer asks for the first hypervisor while the second is watched | See below |

The OpenStack rigs still start the control plane first and give `--watch`, as the manual of 0.6.0 had it. So they show that this order still works, and say nothing of the hand-back by evidence.

## What looked like a bug

- **`volume_group_destroys_a_volume` lost its volume.** To save time it shared a cloud with `subnet_pool_gives_a_prefix_twice`, whose check applies `restore-flags.sql`. That put the volume back into its group, as the file says it will.
  We first suspected the merging of the repair's statements, and read that code for nothing. In a cloud of its own the volume has no group and survives. Stories that apply that file must not share a cloud.
- **`override_accepted_with_quorum` saw the store go on after a refused override.** So did its control, which gave it away. The restarted replica had [resumed](resuming.md) beside the one that stayed up, with no override.
  Without its marker it does not, and the script is right. Since a killed replica no longer stands for a rebooted one, all 21 scripts of log/ were run again that way, and are right.
- **`hand_back_freezes_a_customers_build` could not judge.** Its customer names the very host that is being watched. The scheduler now leaves that host out, so nova answered "No valid host" at once, and the hand-back ran to its end.
- **`owner_forgotten_with_history` could not run** in two tries. It allows 40 s for 110,000 rows to end. Side by side on the same busy cores, 0.6.0 took 99 s and this release 89. Alone on five cores it is right, unchanged.

## What this does not show

- The four scripts about a chosen request id (`new_store_refuses_a_made_vm`, `restore_from_observing_refuses_a_made_vm`, `restore_remakes_a_deleted_vm` and `unmarked_vm_is_made_twice`) now send an id with an era. With their own ids, three stop at `request-id-has-no-era`, which ends their bug at its root.
- The other controls of the two older sets were not run, for lack of time. They include all that need a cloud, `volume_group_destroys_a_volume` among them. We read the last line of nearly every log, which for most names the refusal.
  A script that prints only that it is right, and had no control, could have passed for another reason.
- `newer_floating_range_is_lost` is right because `verify` refuses, as it [has since 0.6.0](bugs/newer-floating-range-is-lost.md).
- The five scripts that need a booted systemd or libvirt 11 first ran in a Debian 13 root, on a wheel of a slightly later commit, and the two for MySQL on 8.4.

## The targets that CI leaves out

| Target | Result |
| --- | --- |
| `make test-playbook` | Five passed, after [one fix](bugs/playbook-needs-a-replica-for-the-timer.md) |
| `make test-benchmarks` | 37 of 38 passed on fc4ade41. `namespaces` could no longer save a replica's view, which had gained a nested field. It passes since that was mended |
| `make test-releases` | Four of its six kinds of cloud passed on b1558f11: Zed with either driver, 2025.1 with Open vSwitch and 2026.2 with OVN, all with cells. 2026.2 with Open vSwitch and cells was not run, and 2025.1 with OVN was left to CI |

We deleted `benchmarks.ledger`. `benchmarks.index` and `benchmarks.bulk` time the same work as a store does it, and no figure cited it.
