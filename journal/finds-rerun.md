# The 200 scripts that show bugs of 0.3.0, run on 0.4.0

Independent testers (models) wrote the scripts. Each has a control, which leaves the trigger out. A script counts as right only if its control is.

| Commit | Run | Right | Show their bug | Cannot run |
| --- | --- | --- | --- | --- |
| b5546ad | With triggers | 191 | 6 | 3 |
| b5546ad | Controls | 194 | 3 | 3 |
| 74a8771 | With triggers | 194 | 3 | 3 |
| 924dfd4 | With triggers | 182 | 4 | 14 |
| 031e453 | With triggers | 193 | 3 | 4 |
| d5dab94 | With triggers | 193 | 3 | 4 |
| 75610cb | With triggers | 194 | 3 | 3 |

Each count takes a script's last result, after the changes below. A script was run again only after its set-up had changed. At 74a8771 only
the controls of the ten scripts that read dumps were run, and they are right. The row for 924dfd4 is before the last three adaptations below.
With them, the twelve scripts that had stopped being right were run again at that commit, without controls, and are right.
The row for 031e453 is before the two adaptations in guards/, and that for d5dab94 is before the one of `view`. Neither had its controls run, nor did 75610cb.

## Not right

| Script | Reason | Journal |
| --- | --- | --- |
| field/router_pair_reads_as_conflict | Shows at both commits. Fixed since, and right with its control | [router-pair](bugs/router-pair.md) |
| machines/dnsmasq_second_server_closes_subnet | The grant that it expects could give an address twice | [silent-dhcp-server](bugs/silent-dhcp-server.md) |
| machines/repair_locks_skipped_host | Since a7f034e, the one VM whose volume goes into `maintenance` is locked, though not put in `ERROR`. The script expects no lock | [held-volume-fails-a-resize](bugs/held-volume-fails-a-resize.md) |
| log/deaf_replica_blocks_cold_start, and its control | It expects four of five to end a cold start, which can lose a write | [cold-start-left-one-out](bugs/cold-start-left-one-out.md) |
| The controls of log/full_disk_blocks_cold_start and log/full_disk_blocks_rejoin | They kill the fifth replica, so likewise. With the full disk both are right | The same |
| operator/downgraded_replica_counts_as_upgraded, rebuild_in_mid_upgrade_splits_rules and rules_stay_split_after_upgrade | They cannot run: replicas of two versions refuse each other | [migration](migration.md) |
| machines/dnsmasq_registrar_misses_conflict | Shows at b5546ad only | [dnsmasq-binds-cards](bugs/dnsmasq-binds-cards.md) |
| operator/upgrade_from_first_release | Shows at b5546ad only | [first-release-replayed](bugs/first-release-replayed.md) |
| operator/doctor_reads_unloaded_certificate | Shows at b5546ad only | [doctor-reads-unloaded-certificate](bugs/doctor-reads-unloaded-certificate.md) |

## What was adapted

No expectation was changed. Many scripts expect a refusal, and this version refuses more, so most changes keep a script from passing for
another reason than its own. The environment needs `libvirt-python`, also for field/.

| Where | Change | Why |
| --- | --- | --- |
| The rigs of ledger, log, history and field | `roster confirm` after the rig's rebuild; in field only if that exits with 0, and then `call` | Or nothing reads `absent` or `complete` |
| clients/rig.py `run`, guards/rig.py `cli`, machines/rig.py `Site.call` and `Site.rebuild` | The same after every `rebuild`; in clients only if it exits with 0 and does not observe | Some scripts run the command themselves |
| ledger/rig.py `wish`, log/rig.py `provision` | The default `vm` is `str(uuid.uuid4())` | Or `vm-id-unproven` hides the result |
| `provision` in the rigs of ledger, guards, history and machines | After `vm-id-unproven`, ask again with a random UUID, unless the script gave the request's id or a whole request | The same |
| machines/rig.py `Site.hypervisor` | `unlisted_addresses = "witnessed"` for defined_disk_*, detach_*, rbd_* and tgt* | Or a stopped VM blocks the subnet before the volume is judged. Their refusals are now `volume-taken` |
| operator/rig.py `restart` | To upgrade all replicas, stop them and the agents, and then start them all | There is no rolling upgrade |
| field/rig.py `sql_dump` | neutron gets an empty `ml2_port_binding_levels`, and `ipallocationpools` with a pool for each subnet | A dump that lacks a table is refused, and a subnet with no pool is full |
| clients/killed_convert_passes_for_backup, clients/dump_beside_table_ignored | The dump gets those of `agents`, `subnets`, `ports`, `allowedaddresspairs` and the two above that it lacks, and a pool if it has a subnet | The same |
| clients/openstack_export_not_staged | Its dump is tests/openstack/data/zed.sql.gz | Its own lacks tables |
| field/router_pair_reads_as_conflict | Each card has a `virtualport` with an `interfaceid` | A card with no port id keeps `cloud` from being complete, in the control too |
| guards/multiattach_from_backup_refused | The backup lists the first VM's attachment | With nothing to [bear the flag out](bugs/multiattach-from-the-backup.md), the refusal is right: the same reports come from a volume whose type has changed |
| guards/restore_past_advance_goes_unnoticed | The store is copied while paused, not while stopped | Or a cold start, an advance and an unheard host make its first provision `history-lost`, before its own case begins |
| log/rig.py `view` | It waits 3 s, not 1 | A replica that has just lost its quorum [holds a handshake](bugs/late-request-undoes-newer.md) for 1.5 s. returner_undoes_override took no answer for a leader that had stepped down, and could not run in 4 of 5 tries |
| log/returner_reads_old_history | It waits for three connections, and stalls the two quieter ones | Replicas have a third lane |
| machines/rig.py `repair`, clients/openstack_export_not_staged | After `hosts-not-isolated`, export again with the `--isolated` options that it names | The refusal would hide what the repair writes |
| machines/rig.py `Site.hypervisor` | `neutron_removed` for dnsmasq_port_option_* and libvirtd_restart_created_* | Or no VM is made on neutron's VLAN |
| log/returner_undoes_second_override | It waits for `status` to name the choice, and keeps the later history with `--keep-this-history` | Rival overrides wait for an operator. This is a human step that the script did not have |

## Adapted for the rules of 0.5.0

| Script | The copy's set-up | Why | Result |
| --- | --- | --- | --- |
| real-clouds/ovs_guest_address_is_released | `seal --all` after the rebuild, and the last refusal must be `ip-taken` | Its first provision is beside [an unfiltered guest](unfiltered-ports.md) | Shows its bug on 0.4.0, and is right now. The control passes on both. A second reader (a model) found the change sound |
| guards/multiattach_from_backup_refused | `volume kind multi` before its provision | [The backup gives no volume a second VM](whose-volume.md) | Right. Unchanged, it exits with 1 |
| real-clouds/rig.py | Its `exec` sources get `gap_s = 0` | A hypervisor's script that declares no gap is unsure for 300 s after its start, so a script cannot run, or is refused for that reason | At add2468d all eleven are right, with their controls |
| ledger/false_subnet_full | 60 tries for each request, not 3 | Its 60 requests at once get 429 `queue-full`, which a caller must send again | Right: all 60 are created. So is its control. Unchanged, it cannot run |
| clients/killed_convert_passes_for_backup | `backup convert --unchecked` | Its dump has 300,000 addresses of ports that it lacks, and [is refused](partial-dumps.md) | Right: the folder is refused as unfinished. So is its control. Unchanged, it cannot run |

At f874442 the other ten scripts of real-clouds were right unchanged, with their controls, and so was machines/dnsmasq_second_server_closes_subnet.

**Why ovs_guest_address_is_released cannot pass unchanged.** Its set-up asks for 10.0.0.60 beside a guest with no filter, no lease and no ARP entry. Only the backup says that this guest
has 10.0.0.50 and no more. Had its controller given it 10.0.0.60 a minute after the backup, every report would be the same, and the grant would be that address's second.
The script newer_guest_with_unknown_address demands the refusal for that very reason. So the set-up needs the operator's `seal`, in the control too. What the script checks is unchanged.

## After eras and holds

A copy of the scripts declares `gap_s = 0` for each `exec` source. On it 188 of 196 were right, in one run with no controls. Three of the others need the adaptations above, which this copy lacked.

| Script | Why | Then |
| --- | --- | --- |
| `restart_drops_departure`, `retried_migration_reads_absent` | Their VM is between hosts, so a gap of 0 is a false word. It read `absent` | Right with `gap_s = 15` |
| `upgrade_from_first_release` | Its old agents did not connect with that setting | Right unchanged |
| `leftovers_plan_cuts_off_newer_vm` | Its second request counts on the binding that a failed one left. Each request now has its own port, so it gets `ip-taken` | Not adapted. Its case is unchecked |
| `restore_refuses_request_that_made_vm` | Its set-up wants `created` at the first repeat after a cold start, and gets `uncertain` | Not adapted. Its case is unchecked |

## After the standby and the hand-back

With all the changes above, and these, 194 of 196 were right, over two runs with no controls. The last two of the table above are still unchecked.
The eleven of real-clouds and the three of outages were right, with their controls.

| Script | The copy's set-up | Why |
| --- | --- | --- |
| Those that apply a repair | They first set `@rollcall_verified`, as `verified.sql` does | An unverified repair now stops. So these check the repair, and not `verify` |
| guards/rig.py | Its stand-in for Python also takes `-c` | With no ceph.conf on the host, the probe is passed as text, for a container |
| ledger/rig.py | It waits a second after `queue-full` | Sixty tries with no pause ended before the queue had drained |

## Before 0.6.0

On 9ceb08be, with adapted rigs, all 196 older scripts were right. So were 190 of the 192 newer ones outside the OpenStack part. Controls were not run with them, and few logs were read.

- `replaced_store_is_obeyed` [still shows its bug](fresh-signatures.md#the-testers-script).
- `checker_blames_an_open_provision` exits with 2. It needs a scope that an open provision keeps `open`, which [an export no longer has](bugs/readers-disagree-on-what-is-held.md). Its drill had no violation.

The independent load ran on 10da3ab9, with its checker unchanged, on seeds 3001 to 3010: 399,729 requests and 419 faults. Seed 3006 ended early, by an error in the load itself.
Nothing was given twice. On the other nine, some requests had no outcome at the end, nearly all of them with ids that have no era. Three left a deleted VM `moving`.
On one, a request read `lapsed` after a lost history, although it had made a VM that was since deleted.

On 81b94023 the 196 older scripts were right again, and 188 of the 192 newer ones, with no controls. None showed its bug, and four could not run:

| Script | Why |
| --- | --- |
| `checker_blames_an_open_provision` | As above |
| `template_boot_order_skips_root_disk` | A regression: [its template was refused](bugs/template-shares-a-socket.md). It is right since |
| `half_done_delete_loses_last_copy` | It takes the plan's first action for the delete, which now follows a stop |
| `verify_passes_a_started_vm` | A slip in our copy of it |

On cf60a99d the newer scripts outside the OpenStack part ran again, on a busy machine and with no controls. Of the 190 that had ended when we stopped the run, 188 were right. `checker_blames_an_open_provision` now looks for the provision's held
attachment in place of an open scope, and is right with its control too. `owner_forgotten_with_history` could not run, as its store did not answer at a load of about 200.
`eighth_volume_on_lsi` could not either: our copy repeated an `uncertain` request under a new id. The older scripts were not run again.
