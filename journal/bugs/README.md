# Bugs by cause

Each bug, fixed or open, is listed once, under its main cause. The causes are model-labelled, from each file's title and the start of
its account. The [known issues](../../docs/known-issues.md) and the [README](../../README.md) say which bugs are open.

## A lost history was taken for the whole, or a whole one was doubted

- [added-subnet-cannot-return](added-subnet-cannot-return.md)
- [address-of-a-lost-flight](address-of-a-lost-flight.md)
- [advance-before-a-power-cut](advance-before-a-power-cut.md)
- [agent-leaves-a-new-store](agent-leaves-a-new-store.md)
- [agent-restart-forgets-a-detach](agent-restart-forgets-a-detach.md)
- [attestation-with-no-voucher-stands](attestation-with-no-voucher-stands.md)
- [attested-host-must-vouch-for-itself](attested-host-must-vouch-for-itself.md)
- [attested-host-vm-made-again](attested-host-vm-made-again.md)
- [binding-comes-with-the-answer](binding-comes-with-the-answer.md)
- [cancel-denies-a-lost-reservation](cancel-denies-a-lost-reservation.md)
- [cancel-tells-an-unwitnessed-refusal](cancel-tells-an-unwitnessed-refusal.md)
- [chosen-id-stays-uncertain](chosen-id-stays-uncertain.md)
- [client-misses-a-revocation](client-misses-a-revocation.md)
- [client-misses-revocation](client-misses-revocation.md)
- [compare-passes-lost-kept-back](compare-passes-lost-kept-back.md)
- [compare-passes-lost-limits](compare-passes-lost-limits.md)
- [created-on-the-wrong-host](created-on-the-wrong-host.md)
- [created-told-before-saved](created-told-before-saved.md)
- [credited-despite-a-volume](credited-despite-a-volume.md)
- [deleted-half-made-vm-is-created](deleted-half-made-vm-is-created.md)
- [derived-id-passes-for-random](derived-id-passes-for-random.md)
- [done-step-is-pending-again](done-step-is-pending-again.md)
- [early-advance-revives-refused](early-advance-revives-refused.md)
- [early-repeat-makes-a-vm-again](early-repeat-makes-a-vm-again.md)
- [empty-queue-was-misjudged](empty-queue-was-misjudged.md)
- [every-record-of-a-step-is-lost](every-record-of-a-step-is-lost.md)
- [first-witnesses-are-not-awaited](first-witnesses-are-not-awaited.md)
- [forgetful-host-is-missed](forgetful-host-is-missed.md)
- [forgotten-create-lapses](forgotten-create-lapses.md)
- [generation-file-falls-behind](generation-file-falls-behind.md)
- [half-made-vm-is-created](half-made-vm-is-created.md)
- [hand-back-loses-its-signature](hand-back-loses-its-signature.md)
- [host-named-late-after-a-restore](host-named-late-after-a-restore.md)
- [lapse-erases-a-reservation](lapse-erases-a-reservation.md)
- [lapse-hides-its-binding](lapse-hides-its-binding.md)
- [lapse-omits-a-queued-binding](lapse-omits-a-queued-binding.md)
- [lapsed-and-then-created](lapsed-and-then-created.md)
- [lapsed-request-makes-its-vm](lapsed-request-makes-its-vm.md)
- [later-plans-forget-uncertain-start](later-plans-forget-uncertain-start.md)
- [leads-about-restores](leads-about-restores.md)
- [long-roster-leaves-no-secret](long-roster-leaves-no-secret.md)
- [longer-log-hides-a-loss](longer-log-hides-a-loss.md)
- [lost-create-is-left-out](lost-create-is-left-out.md)
- [lost-history-passes-for-empty](lost-history-passes-for-empty.md)
- [lost-request-vm-moved](lost-request-vm-moved.md)
- [lost-request-with-other-terms](lost-request-with-other-terms.md)
- [lost-state-blocks-after-a-second-restore](lost-state-blocks-after-a-second-restore.md)
- [lost-vm-made-beside-its-binding](lost-vm-made-beside-its-binding.md)
- [lost-vm-with-another-port](lost-vm-with-another-port.md)
- [lost-vm-without-its-volume](lost-vm-without-its-volume.md)
- [needless-doubt-after-power-cut](needless-doubt-after-power-cut.md)
- [new-key-forgets-the-floor](new-key-forgets-the-floor.md)
- [no-record-of-an-id-is-left](no-record-of-an-id-is-left.md)
- [observing-store-erases-copies](observing-store-erases-copies.md)
- [old-disk-undoes-restored-copies](old-disk-undoes-restored-copies.md)
- [old-memory-creates-twice](old-memory-creates-twice.md)
- [old-standby-keeps-agents](old-standby-keeps-agents.md)
- [older-vm-trimmed](older-vm-trimmed.md)
- [one-agent-stops-provisioning](one-agent-stops-provisioning.md)
- [power-cut-credits-another-request](power-cut-credits-another-request.md)
- [power-cut-passes-for-a-restore](power-cut-passes-for-a-restore.md)
- [recovery-erases-the-keepers-copies](recovery-erases-the-keepers-copies.md)
- [refusal-lost-in-a-restore](refusal-lost-in-a-restore.md)
- [refused-after-its-vm-was-deleted](refused-after-its-vm-was-deleted.md)
- [requests-outlive-their-era](requests-outlive-their-era.md)
- [reservation-copy-erased-with-memory](reservation-copy-erased-with-memory.md)
- [reservation-has-one-copy](reservation-has-one-copy.md)
- [reservation-in-a-lost-subnet](reservation-in-a-lost-subnet.md)
- [reservation-lost-with-its-host](reservation-lost-with-its-host.md)
- [restore-credits-another-request](restore-credits-another-request.md)
- [restore-drops-a-signed-revocation](restore-drops-a-signed-revocation.md)
- [restore-forgets-a-delete](restore-forgets-a-delete.md)
- [restore-forgets-a-hold](restore-forgets-a-hold.md)
- [restore-forgets-a-revocation](restore-forgets-a-revocation.md)
- [restore-forgets-a-start](restore-forgets-a-start.md)
- [restore-forgets-members](restore-forgets-members.md)
- [restore-loses-a-departure](restore-loses-a-departure.md)
- [restore-refuses-made-vm](restore-refuses-made-vm.md)
- [restored-from-observing](restored-from-observing.md)
- [restored-from-standby](restored-from-standby.md)
- [restored-standby-drops-a-reservation](restored-standby-drops-a-reservation.md)
- [restored-store-makes-a-vm-again](restored-store-makes-a-vm-again.md)
- [restored-store-went-on](restored-store-went-on.md)
- [retired-witnesses-vouch](retired-witnesses-vouch.md)
- [retirement-before-the-rebuild](retirement-before-the-rebuild.md)
- [retry-after-a-bind](retry-after-a-bind.md)
- [retry-after-a-power-cut](retry-after-a-power-cut.md)
- [retry-beside-a-silent-host](retry-beside-a-silent-host.md)
- [retry-long-after-a-restore](retry-long-after-a-restore.md)
- [returned-replica-misses-revocations](returned-replica-misses-revocations.md)
- [reused-was-not-final](reused-was-not-final.md)
- [rival-after-a-power-cut](rival-after-a-power-cut.md)
- [rival-has-the-maker-refused](rival-has-the-maker-refused.md)
- [rival-of-a-retry](rival-of-a-retry.md)
- [rivals-create-hides-an-outcome](rivals-create-hides-an-outcome.md)
- [rollback-across-a-new-key](rollback-across-a-new-key.md)
- [second-cut-hides-a-departure](second-cut-hides-a-departure.md)
- [second-id-refused-after-a-restore](second-id-refused-after-a-restore.md)
- [second-other-store-goes-unnoticed](second-other-store-goes-unnoticed.md)
- [second-power-cut-drops-an-attestation](second-power-cut-drops-an-attestation.md)
- [second-unexport-is-forgotten](second-unexport-is-forgotten.md)
- [silent-host-vouches-for-an-attestation](silent-host-vouches-for-an-attestation.md)
- [silent-hosts-answer-an-inquiry](silent-hosts-answer-an-inquiry.md)
- [status-mistakes-the-restored](status-mistakes-the-restored.md)
- [traceless-create-in-a-power-cut](traceless-create-in-a-power-cut.md)
- [traceless-create-lapses](traceless-create-lapses.md)
- [uncertain-bind-is-forgotten](uncertain-bind-is-forgotten.md)
- [unexport-beside-a-lost-create](unexport-beside-a-lost-create.md)
- [unheard-half-made-vm-is-created](unheard-half-made-vm-is-created.md)
- [unnoticed-restore](unnoticed-restore.md)
- [vm-made-again-beside-a-registrar](vm-made-again-beside-a-registrar.md)
- [waiting-host-does-not-stop-a-replaced-store](waiting-host-does-not-stop-a-replaced-store.md)
- [waiting-host-leaves-no-witness](waiting-host-leaves-no-witness.md)
- [wiped-host-hides-a-restore](wiped-host-hides-a-restore.md)

## A migration's start or end was missed or mismatched

- [abort-while-down](abort-while-down.md)
- [arrival-then-deletion](arrival-then-deletion.md)
- [arrival-while-agent-down](arrival-while-agent-down.md)
- [arrival-while-down](arrival-while-down.md)
- [created-vm-leaves-before-a-scan](created-vm-leaves-before-a-scan.md)
- [deleted-after-an-abort](deleted-after-an-abort.md)
- [deleted-vm-stays-moving](deleted-vm-stays-moving.md)
- [departure-lost-in-restart](departure-lost-in-restart.md)
- [earlier-copy-ends-midway](earlier-copy-ends-midway.md)
- [early-deletion-loses-its-cause](early-deletion-loses-its-cause.md)
- [end-beside-a-midway-end](end-beside-a-midway-end.md)
- [evidence-lost](evidence-lost.md)
- [flight-outlasts-its-hold](flight-outlasts-its-hold.md)
- [flight-without-its-address](flight-without-its-address.md)
- [flights-that-end-too-soon](flights-that-end-too-soon.md)
- [held-address-in-flight](held-address-in-flight.md)
- [history-told-again](history-told-again.md)
- [journal-repeat-keeps-deleted-vm-moving](journal-repeat-keeps-deleted-vm-moving.md)
- [journal-repeat-revives-a-departure](journal-repeat-revives-a-departure.md)
- [leftover-passes-for-running](leftover-passes-for-running.md)
- [leftover-revived](leftover-revived.md)
- [lingering-copy-ends-midway](lingering-copy-ends-midway.md)
- [many-moves-with-no-id](many-moves-with-no-id.md)
- [midway-is-lost](midway-is-lost.md)
- [move-hides-conflict](move-hides-conflict.md)
- [moves-that-never-end](moves-that-never-end.md)
- [old-deletion-explains-a-migration](old-deletion-explains-a-migration.md)
- [passes-for-a-deletion](passes-for-a-deletion.md)
- [paused-vm-reads-migrating](paused-vm-reads-migrating.md)
- [refused-though-its-vm-migrated](refused-though-its-vm-migrated.md)
- [registrars-guest-in-flight](registrars-guest-in-flight.md)
- [relisted-host-retells](relisted-host-retells.md)
- [repeated-detach-frees-volume](repeated-detach-frees-volume.md)
- [restart-drops-arrival](restart-drops-arrival.md)
- [restart-drops-departed-rows](restart-drops-departed-rows.md)
- [resumed-source-hides-a-flight](resumed-source-hides-a-flight.md)
- [retold-departures](retold-departures.md)
- [retold-end-undoes-a-deletion](retold-end-undoes-a-deletion.md)
- [retold-state-goes-backwards](retold-state-goes-backwards.md)
- [return-onto-a-leftover](return-onto-a-leftover.md)
- [returned-vm-cannot-be-started](returned-vm-cannot-be-started.md)
- [round-trip-of-a-duplicate](round-trip-of-a-duplicate.md)
- [second-departure-taken-for-a-repeat](second-departure-taken-for-a-repeat.md)
- [second-departure-taken-for-repeat](second-departure-taken-for-repeat.md)
- [stale-leftover-note](stale-leftover-note.md)
- [start-beside-an-unseen-address](start-beside-an-unseen-address.md)
- [stopped-arrival-passes-for-a-copy](stopped-arrival-passes-for-a-copy.md)
- [unwatched-arrival-then-a-move](unwatched-arrival-then-a-move.md)
- [usurped-flight-never-ends](usurped-flight-never-ends.md)
- [visit-during-a-long-action](visit-during-a-long-action.md)
- [visit-during-a-pause-in-a-scan](visit-during-a-pause-in-a-scan.md)
- [visit-while-down](visit-while-down.md)

## Missing evidence passed for proof, or the wrong hosts were awaited

- [address-set-by-hand](address-set-by-hand.md)
- [ageing-forgets-a-volumes-owner](ageing-forgets-a-volumes-owner.md)
- [attachment-without-a-host](attachment-without-a-host.md)
- [base-of-a-retired-host](base-of-a-retired-host.md)
- [bundle-keeps-old-rack](bundle-keeps-old-rack.md)
- [class-plan-trusts-bindings](class-plan-trusts-bindings.md)
- [clone-of-a-paused-host](clone-of-a-paused-host.md)
- [complete-beside-a-lost-binding](complete-beside-a-lost-binding.md)
- [copy-on-another-disk](copy-on-another-disk.md)
- [create-outcome-guessed](create-outcome-guessed.md)
- [created-vm-never-ran](created-vm-never-ran.md)
- [created-without-its-volume](created-without-its-volume.md)
- [detach-beside-a-dark-node](detach-beside-a-dark-node.md)
- [detach-on-a-blank](detach-on-a-blank.md)
- [displaced-needs-an-operator](displaced-needs-an-operator.md)
- [export-between-two-scans](export-between-two-scans.md)
- [export-forgets-an-addresses-host](export-forgets-an-addresses-host.md)
- [foreign-backup-and-silent-hosts](foreign-backup-and-silent-hosts.md)
- [hard-stopped-vm-loses-volume](hard-stopped-vm-loses-volume.md)
- [heard-address-is-released](heard-address-is-released.md)
- [host-held-unreported](host-held-unreported.md)
- [hosts-not-awaited](hosts-not-awaited.md)
- [hosts-own-address-closes-every-subnet](hosts-own-address-closes-every-subnet.md)
- [left-out-vms-lose-their-holds](left-out-vms-lose-their-holds.md)
- [lost-log-creates-twice](lost-log-creates-twice.md)
- [multiattach-from-the-backup](multiattach-from-the-backup.md)
- [nameless-card-binding-is-leftover](nameless-card-binding-is-leftover.md)
- [nothing-to-do-for-the-unknown](nothing-to-do-for-the-unknown.md)
- [observed-host-leaves-confirmed-list](observed-host-leaves-confirmed-list.md)
- [older-vm-taken-for-made](older-vm-taken-for-made.md)
- [overtaken-volume-reads-live](overtaken-volume-reads-live.md)
- [own-export-is-a-trace](own-export-is-a-trace.md)
- [owner-forgotten-with-history](owner-forgotten-with-history.md)
- [parts-freed-before-any-report](parts-freed-before-any-report.md)
- [pools-forgotten](pools-forgotten.md)
- [queue-offers-anothers-vm](queue-offers-anothers-vm.md)
- [rack-decision-takes-moved-host](rack-decision-takes-moved-host.md)
- [readiness-ends-at-the-rebuild](readiness-ends-at-the-rebuild.md)
- [ready-but-declined](ready-but-declined.md)
- [ready-but-no-address](ready-but-no-address.md)
- [refused-after-it-was-built](refused-after-it-was-built.md)
- [retire-leaves-request-uncertain](retire-leaves-request-uncertain.md)
- [retired-registrar-closed-its-subnets](retired-registrar-closed-its-subnets.md)
- [retyped-volume-attached-twice](retyped-volume-attached-twice.md)
- [roster-outlives-a-pulled-cable](roster-outlives-a-pulled-cable.md)
- [saved-half-undone](saved-half-undone.md)
- [scripts-daemon-never-starts](scripts-daemon-never-starts.md)
- [seal-outlives-its-grounds](seal-outlives-its-grounds.md)
- [second-machine-detaches](second-machine-detaches.md)
- [second-machine-with-definitions](second-machine-with-definitions.md)
- [shared-rbd-volume-refused](shared-rbd-volume-refused.md)
- [silent-dhcp-server](silent-dhcp-server.md)
- [silent-former-client](silent-former-client.md)
- [silent-keepers-are-not-awaited](silent-keepers-are-not-awaited.md)
- [silent-registrar-revives-address](silent-registrar-revives-address.md)
- [start-beside-dark-storage](start-beside-dark-storage.md)
- [step-done-unseen](step-done-unseen.md)
- [stopped-vm-is-written-off](stopped-vm-is-written-off.md)
- [subnet-absent-with-its-registrar](subnet-absent-with-its-registrar.md)
- [suspended-roster-blocks-cabled-racks](suspended-roster-blocks-cabled-racks.md)
- [tgtd-forgets](tgtd-forgets.md)
- [twin-retires-second-machine](twin-retires-second-machine.md)
- [unbuilt-reservation-reads-created](unbuilt-reservation-reads-created.md)
- [undescribed-subnet-overlaps](undescribed-subnet-overlaps.md)
- [unexport-under-unsure-guest](unexport-under-unsure-guest.md)
- [unknown-daemon-reads-held](unknown-daemon-reads-held.md)
- [unknown-in-a-complete-subnet](unknown-in-a-complete-subnet.md)
- [unnamed-disk-after-tgt-restart](unnamed-disk-after-tgt-restart.md)
- [unsure-dhcp-server](unsure-dhcp-server.md)
- [unsure-hides-addresses](unsure-hides-addresses.md)
- [unsure-storage-gives-volume](unsure-storage-gives-volume.md)
- [unwired-port-blocks-other-networks](unwired-port-blocks-other-networks.md)
- [usurper-ends-volumes](usurper-ends-volumes.md)
- [vm-loses-its-owner](vm-loses-its-owner.md)
- [volume-loses-its-owner](volume-loses-its-owner.md)
- [what-nobody-knows](what-nobody-knows.md)

## One address or resource went by several names

- [a-stray-that-returns-is-missed](a-stray-that-returns-is-missed.md)
- [added-subnet-reaches-another-rack](added-subnet-reaches-another-rack.md)
- [address-misses-its-subnet](address-misses-its-subnet.md)
- [address-spellings](address-spellings.md)
- [any-subnet](any-subnet.md)
- [binding-of-a-held-address-removed](binding-of-a-held-address-removed.md)
- [capital-macs](capital-macs.md)
- [dnsmasq-binds-cards](dnsmasq-binds-cards.md)
- [domain-made-anew-loses-its-address](domain-made-anew-loses-its-address.md)
- [export-ends-a-likeness](export-ends-a-likeness.md)
- [export-has-an-address-twice](export-has-an-address-twice.md)
- [held-address-absent-under-an-overlap](held-address-absent-under-an-overlap.md)
- [held-address-reads-absent](held-address-reads-absent.md)
- [hold-hides-an-addresses-port](hold-hides-an-addresses-port.md)
- [hosts-holds-miss-the-backups-subnet](hosts-holds-miss-the-backups-subnet.md)
- [image-is-a-second-volume](image-is-a-second-volume.md)
- [leftovers-miss-a-holder](leftovers-miss-a-holder.md)
- [local-volume-reads-absent](local-volume-reads-absent.md)
- [mapped-range-never-ends](mapped-range-never-ends.md)
- [match-all-joins-a-newer-vm](match-all-joins-a-newer-vm.md)
- [match-forgets-a-start](match-forgets-a-start.md)
- [network-named-by-bridge](network-named-by-bridge.md)
- [network-under-another-name](network-under-another-name.md)
- [networkless-subnet-and-a-dark-rack](networkless-subnet-and-a-dark-rack.md)
- [new-address-shown-on-a-gone-port](new-address-shown-on-a-gone-port.md)
- [one-address-under-two-ids](one-address-under-two-ids.md)
- [one-card-two-ports](one-card-two-ports.md)
- [other-uuid-ends-a-likeness](other-uuid-ends-a-likeness.md)
- [overlap-hides-a-move](overlap-hides-a-move.md)
- [overlap-list-differs-from-get](overlap-list-differs-from-get.md)
- [overlap-scope-complete](overlap-scope-complete.md)
- [ovn-binds-another-mac](ovn-binds-another-mac.md)
- [ovs-guest-address-released](ovs-guest-address-released.md)
- [registrar-with-vms](registrar-with-vms.md)
- [relay-answers-late](relay-answers-late.md)
- [renamed-volume-loses-its-export](renamed-volume-loses-its-export.md)
- [renaming-takes-back-a-read](renaming-takes-back-a-read.md)
- [replaced-card-gets-the-old-port](replaced-card-gets-the-old-port.md)
- [resolve-in-overlapping-subnets](resolve-in-overlapping-subnets.md)
- [resolve-lapses-half-way](resolve-lapses-half-way.md)
- [resolve-unbinds-under-another-id](resolve-unbinds-under-another-id.md)
- [restarted-card-loses-its-address](restarted-card-loses-its-address.md)
- [router-pair](router-pair.md)
- [second-subnets-address-reads-absent](second-subnets-address-reads-absent.md)
- [serial-hides-a-path](serial-hides-a-path.md)
- [serial-hides-a-volume](serial-hides-a-volume.md)
- [stale-binding-is-not-stale](stale-binding-is-not-stale.md)
- [stray-subnet-reservation-crash](stray-subnet-reservation-crash.md)
- [stray-witness-and-a-dark-host](stray-witness-and-a-dark-host.md)
- [stray-witness-is-unbound](stray-witness-is-unbound.md)
- [stray-witness-reads-absent](stray-witness-reads-absent.md)
- [subnet-made-again-loses-its-addresses](subnet-made-again-loses-its-addresses.md)
- [subnet-without-a-network](subnet-without-a-network.md)
- [taken-address-reads-absent](taken-address-reads-absent.md)
- [trace-under-a-second-id](trace-under-a-second-id.md)
- [true-port-hides-a-lookalike](true-port-hides-a-lookalike.md)
- [twin-guests-read-as-one](twin-guests-read-as-one.md)
- [twin-macs](twin-macs.md)
- [unplug-by-mac](unplug-by-mac.md)

## An agent misread its machine, or acted wrongly on it

- [actions-assumed-the-labs-libvirt](actions-assumed-the-labs-libvirt.md)
- [addresses-a-definition-names](addresses-a-definition-names.md)
- [balloon-ceiling-is-the-size](balloon-ceiling-is-the-size.md)
- [built-card-keeps-its-first-mac](built-card-keeps-its-first-mac.md)
- [built-guest-passes-for-filtered](built-guest-passes-for-filtered.md)
- [built-vm-resumes-stale-memory](built-vm-resumes-stale-memory.md)
- [built-vms-disk-changes-its-image](built-vms-disk-changes-its-image.md)
- [built-vms-second-address](built-vms-second-address.md)
- [cache-keeps-a-former-address](cache-keeps-a-former-address.md)
- [card-moved-to-an-unnamed-bridge](card-moved-to-an-unnamed-bridge.md)
- [contained-router-addresses](contained-router-addresses.md)
- [container-link-hides-base](container-link-hides-base.md)
- [created-vm-arp](created-vm-arp.md)
- [created-vm-leases](created-vm-leases.md)
- [created-vm-saved-volume](created-vm-saved-volume.md)
- [created-vm-serial](created-vm-serial.md)
- [daemons-under-a-real-systemd](daemons-under-a-real-systemd.md)
- [data-file-at-a-start](data-file-at-a-start.md)
- [data-file-at-an-exit](data-file-at-an-exit.md)
- [delete-erases-the-tpm](delete-erases-the-tpm.md)
- [detach-behind-a-link](detach-behind-a-link.md)
- [device-taken-for-a-template](device-taken-for-a-template.md)
- [dhcp-servers-that-did-not-count](dhcp-servers-that-did-not-count.md)
- [disks-behind-a-disk](disks-behind-a-disk.md)
- [disks-by-other-names](disks-by-other-names.md)
- [dnsmasq-files](dnsmasq-files.md)
- [dnsmasq-hash-hides-address](dnsmasq-hash-hides-address.md)
- [dnsmasq-spellings](dnsmasq-spellings.md)
- [eighth-volume-on-lsi](eighth-volume-on-lsi.md)
- [failed-script-has-its-guest-killed](failed-script-has-its-guest-killed.md)
- [failed-step-counted-as-done](failed-step-counted-as-done.md)
- [failed-uefi-create-never-ends](failed-uefi-create-never-ends.md)
- [filter-that-stops-nothing](filter-that-stops-nothing.md)
- [folder-closed-to-root](folder-closed-to-root.md)
- [format-in-the-definition](format-in-the-definition.md)
- [gaps-around-old-daemons](gaps-around-old-daemons.md)
- [guest-under-another-monitor](guest-under-another-monitor.md)
- [half-started-guest-stays-uncertain](half-started-guest-stays-uncertain.md)
- [headers-unread](headers-unread.md)
- [heard-addresses-given-out](heard-addresses-given-out.md)
- [hold-ends-autodestroy-guest](hold-ends-autodestroy-guest.md)
- [hold-freezes-migrating-guest](hold-freezes-migrating-guest.md)
- [hold-hangs-on-a-hung-guest](hold-hangs-on-a-hung-guest.md)
- [host-address-behind-libvirt-network](host-address-behind-libvirt-network.md)
- [host-address-on-untagged-port](host-address-on-untagged-port.md)
- [hosts-other-addresses](hosts-other-addresses.md)
- [image-with-a-suffix](image-with-a-suffix.md)
- [images-misjudged](images-misjudged.md)
- [ipv4-filter-vouches-for-ipv6](ipv4-filter-vouches-for-ipv6.md)
- [large-pool-is-read-slowly](large-pool-is-read-slowly.md)
- [libvirt-gateway-given-out](libvirt-gateway-given-out.md)
- [link-down-asks-for-a-new-place](link-down-asks-for-a-new-place.md)
- [link-down-rewires-its-card](link-down-rewires-its-card.md)
- [link-to-a-file-server](link-to-a-file-server.md)
- [metadata-address-reads-live](metadata-address-reads-live.md)
- [held-then-dark-gets-no-warrant](held-then-dark-gets-no-warrant.md)
- [missing-disk-with-no-trace](missing-disk-with-no-trace.md)
- [misspelt-doubt-is-dropped](misspelt-doubt-is-dropped.md)
- [misspelt-unfiltered-is-dropped](misspelt-unfiltered-is-dropped.md)
- [moved-card-keeps-its-network](moved-card-keeps-its-network.md)
- [named-overlay](named-overlay.md)
- [neighbour-on-bridge](neighbour-on-bridge.md)
- [neutron-inside-apache](neutron-inside-apache.md)
- [new-vm-gets-every-vlan](new-vm-gets-every-vlan.md)
- [new-vm-skips-its-root-disk](new-vm-skips-its-root-disk.md)
- [new-vm-without-its-network](new-vm-without-its-network.md)
- [no-new-vm-on-a-vlan](no-new-vm-on-a-vlan.md)
- [nothing-fences-ovn](nothing-fences-ovn.md)
- [nova-died-before-the-agent](nova-died-before-the-agent.md)
- [novas-data-file](novas-data-file.md)
- [novas-disk-on-a-file-server](novas-disk-on-a-file-server.md)
- [numa-template-sets-the-memory](numa-template-sets-the-memory.md)
- [one-odd-guest-or-image-blinds-its-agent](one-odd-guest-or-image-blinds-its-agent.md)
- [open-target-kept-its-volume](open-target-kept-its-volume.md)
- [ovn-address-with-prefix](ovn-address-with-prefix.md)
- [ovn-cut-off-follower](ovn-cut-off-follower.md)
- [ovn-device-id-blinds-agent](ovn-device-id-blinds-agent.md)
- [ovn-forwarded-address-in-overlap](ovn-forwarded-address-in-overlap.md)
- [ovn-load-balancers](ovn-load-balancers.md)
- [ovn-named-addresses](ovn-named-addresses.md)
- [ovn-open-port-counts-as-filtered](ovn-open-port-counts-as-filtered.md)
- [partition-taken-for-a-volume](partition-taken-for-a-volume.md)
- [placed-away-from-its-dhcp-server](placed-away-from-its-dhcp-server.md)
- [placed-where-refused](placed-where-refused.md)
- [placed-without-the-bridge](placed-without-the-bridge.md)
- [plain-guest-closes-subnets](plain-guest-closes-subnets.md)
- [portgroup-guest-on-wrong-network](portgroup-guest-on-wrong-network.md)
- [qcow2-volume-given-as-raw](qcow2-volume-given-as-raw.md)
- [raw-base-read-as-qcow2](raw-base-read-as-qcow2.md)
- [rbd-format-1-reads-absent](rbd-format-1-reads-absent.md)
- [rbd-image-in-use-reads-absent](rbd-image-in-use-reads-absent.md)
- [ready-though-it-cannot-hold](ready-though-it-cannot-hold.md)
- [refused-create-keeps-address](refused-create-keeps-address.md)
- [released-nova-erases-base-images](released-nova-erases-base-images.md)
- [remote-volume-taken-as-raw](remote-volume-taken-as-raw.md)
- [reserved-address-is-leased](reserved-address-is-leased.md)
- [running-data-file](running-data-file.md)
- [script-prints-a-table-twice](script-prints-a-table-twice.md)
- [scripts-autostart-fails-a-stop](scripts-autostart-fails-a-stop.md)
- [scripts-false-counts-as-true](scripts-false-counts-as-true.md)
- [scripts-gateway-is-given-out](scripts-gateway-is-given-out.md)
- [scripts-kept-back-is-dropped](scripts-kept-back-is-dropped.md)
- [second-dhcp-server-leases-it](second-dhcp-server-leases-it.md)
- [shared-volume-locks-out-its-vm](shared-volume-locks-out-its-vm.md)
- [stale-bindings-of-plain-guests](stale-bindings-of-plain-guests.md)
- [stop-doubles-a-file-and-a-device](stop-doubles-a-file-and-a-device.md)
- [stop-doubles-an-edited-device](stop-doubles-an-edited-device.md)
- [stop-drops-a-namesake-disk](stop-drops-a-namesake-disk.md)
- [stop-lifts-a-live-restriction](stop-lifts-a-live-restriction.md)
- [stop-loses-hot-plugged-devices](stop-loses-hot-plugged-devices.md)
- [stop-undoes-a-live-change](stop-undoes-a-live-change.md)
- [stop-widens-a-filter](stop-widens-a-filter.md)
- [stopped-copy-keeps-autostart](stopped-copy-keeps-autostart.md)
- [stopped-copy-starts-at-boot](stopped-copy-starts-at-boot.md)
- [stopped-overlay](stopped-overlay.md)
- [stopped-vm-keeps-old-address](stopped-vm-keeps-old-address.md)
- [suspended-card](suspended-card.md)
- [target-with-two-units](target-with-two-units.md)
- [template-on-a-file-server](template-on-a-file-server.md)
- [template-shares-a-socket](template-shares-a-socket.md)
- [template-shares-storage](template-shares-storage.md)
- [template-under-stopped-volume](template-under-stopped-volume.md)
- [templates-disk-does-not-boot](templates-disk-does-not-boot.md)
- [tgt-password-blocks-volume](tgt-password-blocks-volume.md)
- [tgt-target-without-a-unit](tgt-target-without-a-unit.md)
- [trunk-guests-address](trunk-guests-address.md)
- [two-slow-sources-blind-for-good](two-slow-sources-blind-for-good.md)
- [unbind-deletes-a-live-port](unbind-deletes-a-live-port.md)
- [undo-of-delete-is-partial](undo-of-delete-is-partial.md)
- [unfit-agent-took-orders](unfit-agent-took-orders.md)
- [unplug-a-subport](unplug-a-subport.md)
- [unplug-blocks-the-cloud](unplug-blocks-the-cloud.md)
- [unsupervised-daemon-is-killed](unsupervised-daemon-is-killed.md)
- [version-blinds-a-script](version-blinds-a-script.md)
- [veth-router-addresses](veth-router-addresses.md)
- [volume-as-host-device](volume-as-host-device.md)
- [workers-without-the-name](workers-without-the-name.md)

## OpenStack's repair kept a stale value, or misjudged what runs

- [address-pairs-not-restored](address-pairs-not-restored.md)
- [backend-guessed-by-majority](backend-guessed-by-majority.md)
- [cache-loses-dhcp-and-floating-ips](cache-loses-dhcp-and-floating-ips.md)
- [cdrom-volume-made-read-only](cdrom-volume-made-read-only.md)
- [clustered-cinder-loses-newer-volumes](clustered-cinder-loses-newer-volumes.md)
- [custom-resource-is-given-twice](custom-resource-is-given-twice.md)
- [dark-hosts-port-regains-a-rule](dark-hosts-port-regains-a-rule.md)
- [deleted-members-range-returns](deleted-members-range-returns.md)
- [deleted-rule-for-an-empty-group-returns](deleted-rule-for-an-empty-group-returns.md)
- [deleted-vm-keeps-its-group-open](deleted-vm-keeps-its-group-open.md)
- [detached-volume-returns](detached-volume-returns.md)
- [dhcp-comes-back](dhcp-comes-back.md)
- [dhcp-comes-back-beside-slaac](dhcp-comes-back-beside-slaac.md)
- [ephemeral-disk-loses-its-base](ephemeral-disk-loses-its-base.md)
- [every-host-forgot-a-member](every-host-forgot-a-member.md)
- [first-qos-policy-is-lost](first-qos-policy-is-lost.md)
- [flavors-topology-outlasts-a-resize](flavors-topology-outlasts-a-resize.md)
- [forgotten-member-stays-out](forgotten-member-stays-out.md)
- [former-host-takes-an-unseen-vms-port](former-host-takes-an-unseen-vms-port.md)
- [gateway-reads-as-anyone](gateway-reads-as-anyone.md)
- [gone-members-pair-returns-on-a-dark-host](gone-members-pair-returns-on-a-dark-host.md)
- [half-deleted-vm-looks-sound](half-deleted-vm-looks-sound.md)
- [hand-back-doubles-a-dhcp-server](hand-back-doubles-a-dhcp-server.md)
- [held-volume-fails-a-resize](held-volume-fails-a-resize.md)
- [held-volumes-owner-is-not-named](held-volumes-owner-is-not-named.md)
- [host-settings-lock-every-newer-vm](host-settings-lock-every-newer-vm.md)
- [hybrid-firewall-hides-pairs](hybrid-firewall-hides-pairs.md)
- [hypervisors-dhcp-loses-its-address](hypervisors-dhcp-loses-its-address.md)
- [idle-groups-deleted-rule-returns](idle-groups-deleted-rule-returns.md)
- [lifted-lock-keeps-its-reason](lifted-lock-keeps-its-reason.md)
- [link-local-hop-refused](link-local-hop-refused.md)
- [locked-vms-port-is-unnamed](locked-vms-port-is-unnamed.md)
- [members-pair-outlasts-the-second-repair](members-pair-outlasts-the-second-repair.md)
- [moved-router-is-torn-down](moved-router-is-torn-down.md)
- [network-daemons-released-unwatched](network-daemons-released-unwatched.md)
- [newer-floating-range-is-lost](newer-floating-range-is-lost.md)
- [newer-hypervisor-is-cut-off](newer-hypervisor-is-cut-off.md)
- [newer-routers](newer-routers.md)
- [newer-rule-admits-a-deleted-range](newer-rule-admits-a-deleted-range.md)
- [newer-rule-for-an-empty-group-is-lost](newer-rule-for-an-empty-group-is-lost.md)
- [newer-subnet-loses-its-settings](newer-subnet-loses-its-settings.md)
- [newer-vm-loses-its-topology](newer-vm-loses-its-topology.md)
- [novas-copies-lag-behind-neutron](novas-copies-lag-behind-neutron.md)
- [old-ports-keep-stale-statuses](old-ports-keep-stale-statuses.md)
- [old-rebuild-passes-for-new](old-rebuild-passes-for-new.md)
- [old-unshelving-locks](old-unshelving-locks.md)
- [one-joiner-holds-a-large-group](one-joiner-holds-a-large-group.md)
- [ovn-hides-defaults-and-deletions](ovn-hides-defaults-and-deletions.md)
- [owners-locks-are-lost](owners-locks-are-lost.md)
- [pairs-lost-under-ovn](pairs-lost-under-ovn.md)
- [port-left-down-is-cut-off](port-left-down-is-cut-off.md)
- [ports-router-becomes-the-gateway](ports-router-becomes-the-gateway.md)
- [reattached-volume-is-deleted](reattached-volume-is-deleted.md)
- [rebuilt-vm-keeps-ide](rebuilt-vm-keeps-ide.md)
- [recovered-vm-takes-no-snapshot](recovered-vm-takes-no-snapshot.md)
- [removed-pair-returns](removed-pair-returns.md)
- [renumbering-cut-short-is-not-named](renumbering-cut-short-is-not-named.md)
- [repair-calls-it-gone](repair-calls-it-gone.md)
- [repair-changes-firewalls](repair-changes-firewalls.md)
- [repair-disables-router-port](repair-disables-router-port.md)
- [repair-empties-unchanged-group](repair-empties-unchanged-group.md)
- [repair-ends-dhcp-beside-slaac](repair-ends-dhcp-beside-slaac.md)
- [repair-forgets-a-half-done-resize](repair-forgets-a-half-done-resize.md)
- [repair-guesses-disks](repair-guesses-disks.md)
- [repair-keeps-gateway-and-link](repair-keeps-gateway-and-link.md)
- [repair-keeps-old-image](repair-keeps-old-image.md)
- [repair-keeps-the-dumps-value](repair-keeps-the-dumps-value.md)
- [repair-leaves-floating-address](repair-leaves-floating-address.md)
- [repair-leaves-vm-unlaunched](repair-leaves-vm-unlaunched.md)
- [repair-makes-a-volume-multi-attach](repair-makes-a-volume-multi-attach.md)
- [repair-makes-groups-stateful](repair-makes-groups-stateful.md)
- [repair-misses-later-members](repair-misses-later-members.md)
- [repair-misses-other-firewalls](repair-misses-other-firewalls.md)
- [repair-of-newer-clouds](repair-of-newer-clouds.md)
- [repair-offloads-unshelved-vm](repair-offloads-unshelved-vm.md)
- [repair-renumbers-unfiltered-port](repair-renumbers-unfiltered-port.md)
- [repair-reopens-address-groups](repair-reopens-address-groups.md)
- [repair-sees-one-claim](repair-sees-one-claim.md)
- [repair-swaps-cards](repair-swaps-cards.md)
- [repair-swaps-scsi-disks](repair-swaps-scsi-disks.md)
- [repair-undoes-transfer](repair-undoes-transfer.md)
- [resize-builds-another-machine](resize-builds-another-machine.md)
- [resize-keeps-swap-mapping](resize-keeps-swap-mapping.md)
- [resized-vm-keeps-numa](resized-vm-keeps-numa.md)
- [resized-vms-extra-specs-are-not-named](resized-vms-extra-specs-are-not-named.md)
- [restarted-neutron-agent](restarted-neutron-agent.md)
- [revocation-misses-an-isolated-port](revocation-misses-an-isolated-port.md)
- [revoked-passwords-return](revoked-passwords-return.md)
- [revoked-share-returns](revoked-share-returns.md)
- [routed-gateway-from-another-segment](routed-gateway-from-another-segment.md)
- [routed-subnets-lose-dhcp](routed-subnets-lose-dhcp.md)
- [rule-outlasts-a-deleted-member](rule-outlasts-a-deleted-member.md)
- [second-loss-skips-safe-values](second-loss-skips-safe-values.md)
- [second-repair-completes-no-volume](second-repair-completes-no-volume.md)
- [second-repair-gives-a-lock-a-second-reason](second-repair-gives-a-lock-a-second-reason.md)
- [second-repair-trusts-old-marks](second-repair-trusts-old-marks.md)
- [second-repair-uses-old-flows](second-repair-uses-old-flows.md)
- [second-repair-widens-a-kept-member](second-repair-widens-a-kept-member.md)
- [shelved-again-loses-its-disk](shelved-again-loses-its-disk.md)
- [shelved-vm-keeps-anothers-port](shelved-vm-keeps-anothers-port.md)
- [skipped-host-leaves-ranges-open](skipped-host-leaves-ranges-open.md)
- [source-nat-comes-back](source-nat-comes-back.md)
- [stale-attachment-holds-volume](stale-attachment-holds-volume.md)
- [stopped-members-newer-pair-is-lost](stopped-members-newer-pair-is-lost.md)
- [stopped-vm-gets-an-open-group](stopped-vm-gets-an-open-group.md)
- [subnet-pool-gives-a-prefix-twice](subnet-pool-gives-a-prefix-twice.md)
- [tenants-route-keeps-back-a-subnet](tenants-route-keeps-back-a-subnet.md)
- [two-gateways-pass-for-one](two-gateways-pass-for-one.md)
- [unchanged-ipip-rule-refused](unchanged-ipip-rule-refused.md)
- [unread-firewall-reopens](unread-firewall-reopens.md)
- [unrepaired-database-is-handed-back](unrepaired-database-is-handed-back.md)
- [unseen-change-of-hardware](unseen-change-of-hardware.md)
- [unseen-port-is-given-again](unseen-port-is-given-again.md)
- [unseen-port-is-renumbered](unseen-port-is-renumbered.md)
- [unseen-port-stays-in-its-group](unseen-port-stays-in-its-group.md)
- [unseen-vms-network-is-deleted](unseen-vms-network-is-deleted.md)
- [unseen-vms-newer-port-is-not-named](unseen-vms-newer-port-is-not-named.md)
- [unused-newer-subnet-is-lost](unused-newer-subnet-is-lost.md)
- [unused-newer-subnet-stops-verify](unused-newer-subnet-stops-verify.md)
- [verify-passes-a-returned-vm](verify-passes-a-returned-vm.md)
- [verify-passes-a-started-vm](verify-passes-a-started-vm.md)
- [verify-passes-a-wrong-owner](verify-passes-a-wrong-owner.md)
- [vm-on-a-volume-gets-two-roots](vm-on-a-volume-gets-two-roots.md)
- [volume-group-destroys-a-volume](volume-group-destroys-a-volume.md)
- [volume-keeps-old-ceph-monitors](volume-keeps-old-ceph-monitors.md)
- [watch-stops-at-a-lifted-stand-in](watch-stops-at-a-lifted-stand-in.md)
- [withheld-port-returns](withheld-port-returns.md)

## A backup, export or comparison dropped or misread data

- [added-subnet-outranks-backups](added-subnet-outranks-backups.md)
- [anothers-counter](anothers-counter.md)
- [audit-drops-records](audit-drops-records.md)
- [backslash-escapes](backslash-escapes.md)
- [backup-from-the-future](backup-from-the-future.md)
- [backup-hides-its-limits](backup-hides-its-limits.md)
- [backup-of-hosts-replaces-an-export](backup-of-hosts-replaces-an-export.md)
- [backup-read-in-part](backup-read-in-part.md)
- [backup-rows-disagree](backup-rows-disagree.md)
- [backup-without-power](backup-without-power.md)
- [backups-kept-back-is-dropped](backups-kept-back-is-dropped.md)
- [blank-host-is-a-change](blank-host-is-a-change.md)
- [built-reservation-on-no-port](built-reservation-on-no-port.md)
- [checksum-beside-backup-is-refused](checksum-beside-backup-is-refused.md)
- [compare-gives-a-reservation-to-a-router](compare-gives-a-reservation-to-a-router.md)
- [compare-goes-against-volume-kind](compare-goes-against-volume-kind.md)
- [compare-misses-dhcp-ports](compare-misses-dhcp-ports.md)
- [compare-misses-the-unseen](compare-misses-the-unseen.md)
- [compare-passes-a-further-subnet](compare-passes-a-further-subnet.md)
- [compare-passes-a-reserved-address-elsewhere](compare-passes-a-reserved-address-elsewhere.md)
- [compare-passes-beside-an-unsure-vm](compare-passes-beside-an-unsure-vm.md)
- [compare-passes-lost-pools](compare-passes-lost-pools.md)
- [compare-passes-wrong-rows](compare-passes-wrong-rows.md)
- [compare-sees-one-row](compare-sees-one-row.md)
- [compare-skips-columns](compare-skips-columns.md)
- [converted-old-dump-passes-for-new](converted-old-dump-passes-for-new.md)
- [created-vm-never-changes](created-vm-never-changes.md)
- [cut-export-passes-for-whole](cut-export-passes-for-whole.md)
- [cut-header-with-a-manifest](cut-header-with-a-manifest.md)
- [deleted-vm-stops-a-maps-repair](deleted-vm-stops-a-maps-repair.md)
- [diff-is-sure-of-a-doubted-address](diff-is-sure-of-a-doubted-address.md)
- [diff-lacks-a-reserved-address](diff-lacks-a-reserved-address.md)
- [differs-excuses-too-much](differs-excuses-too-much.md)
- [disabled-host-is-not-guarded](disabled-host-is-not-guarded.md)
- [dump-with-a-view-is-refused](dump-with-a-view-is-refused.md)
- [dump-with-sequence-is-refused](dump-with-sequence-is-refused.md)
- [dump-with-users-is-refused](dump-with-users-is-refused.md)
- [dump-without-a-tables-rows](dump-without-a-tables-rows.md)
- [dump-without-its-only-cell](dump-without-its-only-cell.md)
- [dump-without-version-or-subnets](dump-without-version-or-subnets.md)
- [earlier-user-outranks-former-owner](earlier-user-outranks-former-owner.md)
- [export-as-backup-beats-report](export-as-backup-beats-report.md)
- [export-as-the-next-backup](export-as-the-next-backup.md)
- [export-changes-the-backups-side](export-changes-the-backups-side.md)
- [export-complete-with-unknown](export-complete-with-unknown.md)
- [export-cut-in-a-header](export-cut-in-a-header.md)
- [export-destroys-last-good](export-destroys-last-good.md)
- [export-ends-a-conflict](export-ends-a-conflict.md)
- [export-forgets-a-volumes-owner](export-forgets-a-volumes-owner.md)
- [export-frees-pending-provision](export-frees-pending-provision.md)
- [export-is-refused-as-a-backup](export-is-refused-as-a-backup.md)
- [export-loses-kept-back](export-loses-kept-back.md)
- [export-loses-volume-paths](export-loses-volume-paths.md)
- [export-unties-a-running-guests-address](export-unties-a-running-guests-address.md)
- [feed-deletion-loses-its-addresses](feed-deletion-loses-its-addresses.md)
- [feed-gives-an-address-to-two-vms](feed-gives-an-address-to-two-vms.md)
- [first-backup-drops-reserved-addresses](first-backup-drops-reserved-addresses.md)
- [foreign-backup-replaces-an-export](foreign-backup-replaces-an-export.md)
- [formula-after-a-semicolon](formula-after-a-semicolon.md)
- [gateway-blocks-the-hand-back](gateway-blocks-the-hand-back.md)
- [get-names-a-volumes-former-owner](get-names-a-volumes-former-owner.md)
- [hold-ends-with-its-ports-row](hold-ends-with-its-ports-row.md)
- [ironic-drops-its-controller](ironic-drops-its-controller.md)
- [kept-back-misspelt](kept-back-misspelt.md)
- [late-unexport-cuts-off-a-new-vm](late-unexport-cuts-off-a-new-vm.md)
- [left-host-stays-held](left-host-stays-held.md)
- [long-id-blocks-postgres-export](long-id-blocks-postgres-export.md)
- [map-pool-was-ignored](map-pool-was-ignored.md)
- [misspelt-pool-fills-a-subnet](misspelt-pool-fills-a-subnet.md)
- [next-backup-forgets-a-volumes-owner](next-backup-forgets-a-volumes-owner.md)
- [older-dump-with-a-fresh-date](older-dump-with-a-fresh-date.md)
- [one-finding-hides-another](one-finding-hides-another.md)
- [own-poorer-export-replaces](own-poorer-export-replaces.md)
- [physical-backup-loses-routines](physical-backup-loses-routines.md)
- [physical-backup-with-stale-view](physical-backup-with-stale-view.md)
- [pool-of-one-address](pool-of-one-address.md)
- [pools-none-capitalised](pools-none-capitalised.md)
- [quotes-swallow-rows](quotes-swallow-rows.md)
- [range-of-gateways](range-of-gateways.md)
- [readers-disagree-on-what-is-held](readers-disagree-on-what-is-held.md)
- [rebuild-drops-standbys-backup](rebuild-drops-standbys-backup.md)
- [refused-foreign-backup-replaces-good-one](refused-foreign-backup-replaces-good-one.md)
- [release-excuses-other-addresses](release-excuses-other-addresses.md)
- [release-frees-the-applications-ranges](release-frees-the-applications-ranges.md)
- [reports-disagree-with-each-other](reports-disagree-with-each-other.md)
- [reserved-address-has-no-port](reserved-address-has-no-port.md)
- [reserved-vm-loses-its-owner](reserved-vm-loses-its-owner.md)
- [restart-hides-drift](restart-hides-drift.md)
- [restore-changed-mysqls-collation](restore-changed-mysqls-collation.md)
- [restore-fails-on-view-with-function](restore-fails-on-view-with-function.md)
- [restore-takes-a-partial-dump](restore-takes-a-partial-dump.md)
- [retire-omits-a-newer-backup](retire-omits-a-newer-backup.md)
- [row-security-hides-a-repair](row-security-hides-a-repair.md)
- [script-needs-utf8](script-needs-utf8.md)
- [second-export-loses-owners](second-export-loses-owners.md)
- [second-incident-keeps-locks](second-incident-keeps-locks.md)
- [second-loss-reuses-ids](second-loss-reuses-ids.md)
- [second-repair-releases-no-stand-in](second-repair-releases-no-stand-in.md)
- [second-row-drops-kept-back](second-row-drops-kept-back.md)
- [shared-address-holders](shared-address-holders.md)
- [shelved-volume-after-a-standby](shelved-volume-after-a-standby.md)
- [sites-table-passes-for-an-export](sites-table-passes-for-an-export.md)
- [sound-dumps-were-refused](sound-dumps-were-refused.md)
- [spaced-gateway-range](spaced-gateway-range.md)
- [sql-export-as-a-backup](sql-export-as-a-backup.md)
- [sqlite-guard-goes-by-generation](sqlite-guard-goes-by-generation.md)
- [stale-export-replaces-newer](stale-export-replaces-newer.md)
- [standby-drops-an-unmatched-vm](standby-drops-an-unmatched-vm.md)
- [standby-loses-columns](standby-loses-columns.md)
- [standby-loses-only-records](standby-loses-only-records.md)
- [standby-refuses-an-ordinary-night](standby-refuses-an-ordinary-night.md)
- [standby-refuses-what-was-handed-back](standby-refuses-what-was-handed-back.md)
- [standby-takes-backup-without-addresses](standby-takes-backup-without-addresses.md)
- [standby-takes-backup-without-subnets](standby-takes-backup-without-subnets.md)
- [standby-trusts-a-report-too-far](standby-trusts-a-report-too-far.md)
- [tgt-unexport-while-logged-in](tgt-unexport-while-logged-in.md)
- [verify-fails-on-stored-routines](verify-fails-on-stored-routines.md)

## A check or decision was applied at the wrong time

- [abandon-outlives-its-incident](abandon-outlives-its-incident.md)
- [abandoned-repeat-taints-later-steps](abandoned-repeat-taints-later-steps.md)
- [approval-outlives-a-change-and-back](approval-outlives-a-change-and-back.md)
- [callers-hold-up-the-hand-back](callers-hold-up-the-hand-back.md)
- [clone-takes-commands](clone-takes-commands.md)
- [create-outlives-a-transfer](create-outlives-a-transfer.md)
- [create-outlives-readmit](create-outlives-readmit.md)
- [customers-edits-stop-the-hand-back](customers-edits-stop-the-hand-back.md)
- [decision-id-taken-over](decision-id-taken-over.md)
- [deletion-on-a-held-host](deletion-on-a-held-host.md)
- [detach-removes-its-own-ground](detach-removes-its-own-ground.md)
- [device-leaves-late](device-leaves-late.md)
- [diff-order-after-compaction](diff-order-after-compaction.md)
- [diff-pages-differ](diff-pages-differ.md)
- [dropped-backup-keeps-its-hosts](dropped-backup-keeps-its-hosts.md)
- [dropped-cold-start-wins-an-election](dropped-cold-start-wins-an-election.md)
- [early-choice-skips-the-planner](early-choice-skips-the-planner.md)
- [except-misses-a-second-role](except-misses-a-second-role.md)
- [expired-agent-stays](expired-agent-stays.md)
- [export-outlasts-expiry](export-outlasts-expiry.md)
- [grant-on-old-evidence](grant-on-old-evidence.md)
- [half-done-delete-loses-last-copy](half-done-delete-loses-last-copy.md)
- [hand-back-cuts-the-feed](hand-back-cuts-the-feed.md)
- [hand-back-forgets-a-reservation](hand-back-forgets-a-reservation.md)
- [hand-back-freezes-a-build](hand-back-freezes-a-build.md)
- [held-address-judged-by-chance](held-address-judged-by-chance.md)
- [held-for-after-a-release](held-for-after-a-release.md)
- [history-that-is-gone](history-that-is-gone.md)
- [keys-cannot-be-withdrawn](keys-cannot-be-withdrawn.md)
- [lagging-replica-calls-part-saved](lagging-replica-calls-part-saved.md)
- [lapsed-request-still-holds-its-vm-id](lapsed-request-still-holds-its-vm-id.md)
- [last-copy-removed](last-copy-removed.md)
- [late-attest-of-a-rack](late-attest-of-a-rack.md)
- [late-hand-back-makes-a-vm](late-hand-back-makes-a-vm.md)
- [late-hand-back-refuses-a-right-database](late-hand-back-refuses-a-right-database.md)
- [late-hand-back-wipes-drift](late-hand-back-wipes-drift.md)
- [gate-opens-on-an-unrepaired-database](gate-opens-on-an-unrepaired-database.md)
- [late-host-was-not-named](late-host-was-not-named.md)
- [late-record-of-a-troubled-address](late-record-of-a-troubled-address.md)
- [late-request-undoes-newer](late-request-undoes-newer.md)
- [late-word-of-a-shelving](late-word-of-a-shelving.md)
- [leads-about-a-new-key](leads-about-a-new-key.md)
- [leftovers-plan-can-never-run](leftovers-plan-can-never-run.md)
- [lying-agent](lying-agent.md)
- [neighbour-cache-stops-the-hand-back](neighbour-cache-stops-the-hand-back.md)
- [new-bundle-keeps-revoked-certificate](new-bundle-keeps-revoked-certificate.md)
- [note-outlives-the-incident](note-outlives-the-incident.md)
- [observed-roster-confirmed](observed-roster-confirmed.md)
- [old-request-makes-its-vm](old-request-makes-its-vm.md)
- [own-backup-is-called-foreign](own-backup-is-called-foreign.md)
- [own-definition-doubts-a-reservation](own-definition-doubts-a-reservation.md)
- [own-neighbour-entry-bars-a-start](own-neighbour-entry-bars-a-start.md)
- [own-volume-refused-beside-anothers](own-volume-refused-beside-anothers.md)
- [part-of-a-plan-was-taken](part-of-a-plan-was-taken.md)
- [payload-is-logged](payload-is-logged.md)
- [permit-is-taken-twice](permit-is-taken-twice.md)
- [plans-acted-on-their-draft](plans-acted-on-their-draft.md)
- [promised-volume-has-no-owner](promised-volume-has-no-owner.md)
- [provision-after-the-repair](provision-after-the-repair.md)
- [queued-create-outlives-its-grant](queued-create-outlives-its-grant.md)
- [queued-step-outlives-its-proof](queued-step-outlives-its-proof.md)
- [reboot-excuses-a-wrong-record](reboot-excuses-a-wrong-record.md)
- [recast-claim-splits-replicas](recast-claim-splits-replicas.md)
- [refused-cancel-frees-a-reservation](refused-cancel-frees-a-reservation.md)
- [refused-cancel-lands-late](refused-cancel-lands-late.md)
- [refused-request-darkens-a-node](refused-request-darkens-a-node.md)
- [repeat-is-credited-with-the-first-result](repeat-is-credited-with-the-first-result.md)
- [repeat-outruns-a-ruling](repeat-outruns-a-ruling.md)
- [replaced-backup-undoes-release](replaced-backup-undoes-release.md)
- [request-before-the-loss-excuses-a-start](request-before-the-loss-excuses-a-start.md)
- [reserved-beside-a-moving-rival](reserved-beside-a-moving-rival.md)
- [reserved-repeat-without-grounds](reserved-repeat-without-grounds.md)
- [reserved-vm-cannot-be-started](reserved-vm-cannot-be-started.md)
- [reserved-without-its-export](reserved-without-its-export.md)
- [reserved-without-its-grounds](reserved-without-its-grounds.md)
- [resolve-unbinds-first](resolve-unbinds-first.md)
- [retired-host-takes-new-vms](retired-host-takes-new-vms.md)
- [retirement-outlives-the-incident](retirement-outlives-the-incident.md)
- [returning-host-is-not-held](returning-host-is-not-held.md)
- [host-returns-before-the-release](host-returns-before-the-release.md)
- [revoked-token-leaves-certificates](revoked-token-leaves-certificates.md)
- [roster-and-order-apart](roster-and-order-apart.md)
- [set-aside-outlives-its-mending](set-aside-outlives-its-mending.md)
- [single-volume-twice-reads-live](single-volume-twice-reads-live.md)
- [start-beside-a-moved-port](start-beside-a-moved-port.md)
- [start-beside-copy-on-same-host](start-beside-copy-on-same-host.md)
- [start-beside-held-address](start-beside-held-address.md)
- [start-of-a-vm-that-hides-its-address](start-of-a-vm-that-hides-its-address.md)
- [start-resumes-stale-memory](start-resumes-stale-memory.md)
- [start-takes-a-promised-address](start-takes-a-promised-address.md)
- [start-takes-running-guests-address](start-takes-running-guests-address.md)
- [start-writes-anothers-base](start-writes-anothers-base.md)
- [step-removes-the-last-copy](step-removes-the-last-copy.md)
- [stolen-replica-enrols-agents](stolen-replica-enrols-agents.md)
- [three-labs-failed-in-a-full-run](three-labs-failed-in-a-full-run.md)
- [trimmed-attachment-stays-moving](trimmed-attachment-stays-moving.md)
- [trimmed-plan-is-applied-again](trimmed-plan-is-applied-again.md)
- [two-plans-queue-one-step](two-plans-queue-one-step.md)
- [two-starts-share-an-address](two-starts-share-an-address.md)
- [uncertain-link-up-is-forgotten](uncertain-link-up-is-forgotten.md)
- [undo-advice-misleads](undo-advice-misleads.md)
- [unheard-revocation](unheard-revocation.md)
- [unsure-vm-after-the-answer](unsure-vm-after-the-answer.md)
- [waiting-order-outlasts-a-namesake](waiting-order-outlasts-a-namesake.md)
- [watch-counts-a-dead-daemon](watch-counts-a-dead-daemon.md)
- [watch-misses-a-second-role](watch-misses-a-second-role.md)
- [watch-passes-a-cut-link](watch-passes-a-cut-link.md)
- [watch-passes-before-the-harm](watch-passes-before-the-harm.md)
- [watch-stops-at-a-repaired-firewall](watch-stops-at-a-repaired-firewall.md)
- [watch-stops-at-a-returning-client](watch-stops-at-a-returning-client.md)
- [watch-stops-at-a-stopped-vms-port](watch-stops-at-a-stopped-vms-port.md)
- [words-outlast-the-hand-back](words-outlast-the-hand-back.md)
- [wrong-database-acts-before-the-watch](wrong-database-acts-before-the-watch.md)

## An earlier release's data or programs meant something else

- [agent-of-0a492a1-is-admitted](agent-of-0a492a1-is-admitted.md)
- [conflict-side-after-upgrade](conflict-side-after-upgrade.md)
- [first-release-replayed](first-release-replayed.md)
- [later-frame-format-never-exits](later-frame-format-never-exits.md)
- [mixed-builds-diverge](mixed-builds-diverge.md)
- [old-approve-drops-kept](old-approve-drops-kept.md)
- [old-export-with-a-misspelt-pool](old-export-with-a-misspelt-pool.md)
- [old-id-is-told-never](old-id-is-told-never.md)
- [retry-after-an-upgrade](retry-after-an-upgrade.md)
- [snapshot-of-old-data-is-not-converted](snapshot-of-old-data-is-not-converted.md)
- [upgrade-after-a-renewal](upgrade-after-a-renewal.md)
- [upgrade-awaits-a-retired-witness](upgrade-awaits-a-retired-witness.md)
- [upgrade-during-an-action](upgrade-during-an-action.md)
- [upgrade-forgets-a-create](upgrade-forgets-a-create.md)
- [upgrade-forgets-a-start](upgrade-forgets-a-start.md)
- [upgrade-forgets-hosts-left-held](upgrade-forgets-hosts-left-held.md)
- [upgrade-forgets-retired-uncabled](upgrade-forgets-retired-uncabled.md)
- [upgrade-forgot-readmitted-hosts](upgrade-forgot-readmitted-hosts.md)
- [upgrade-is-no-cold-start](upgrade-is-no-cold-start.md)
- [upgrade-keeps-words-unwary](upgrade-keeps-words-unwary.md)
- [upgrade-makes-every-host-forgetful](upgrade-makes-every-host-forgetful.md)
- [upgrade-proposes-stale-state](upgrade-proposes-stale-state.md)
- [upgrade-splits-a-stay](upgrade-splits-a-stay.md)
- [upgrade-takes-rows-for-first](upgrade-takes-rows-for-first.md)
- [upgrade-undoes-release](upgrade-undoes-release.md)
- [upgraded-plan-forgets-cold-start](upgraded-plan-forgets-cold-start.md)
- [upgraded-release-beside-a-silent-host](upgraded-release-beside-a-silent-host.md)
- [upgraded-replicas-disagree](upgraded-replicas-disagree.md)
- [upgraded-request-is-refused](upgraded-request-is-refused.md)
- [upgraded-request-makes-second-vm](upgraded-request-makes-second-vm.md)
- [upgraded-roster-loses-hosts](upgraded-roster-loses-hosts.md)
- [upgraded-standby-splits](upgraded-standby-splits.md)

## The log or a lease mishandled a failure, delay or clock

- [change-shows-late](change-shows-late.md)
- [cold-start-left-one-out](cold-start-left-one-out.md)
- [create-never-begins-on-a-slow-link](create-never-begins-on-a-slow-link.md)
- [deaf-holder](deaf-holder.md)
- [doctor-blames-replicas-for-a-slow-resolver](doctor-blames-replicas-for-a-slow-resolver.md)
- [doctor-gives-up-on-a-lagging-replica](doctor-gives-up-on-a-lagging-replica.md)
- [elections-renew-dead-leases](elections-renew-dead-leases.md)
- [failed-snapshot-is-not-retried](failed-snapshot-is-not-retried.md)
- [far-replica-stalls-reads](far-replica-stalls-reads.md)
- [full-disk-loses-revocation](full-disk-loses-revocation.md)
- [full-disk-misses-newcomers](full-disk-misses-newcomers.md)
- [full-laggard-blocks-cold-start](full-laggard-blocks-cold-start.md)
- [given-up-history-won](given-up-history-won.md)
- [giving-up-a-move](giving-up-a-move.md)
- [hung-gateway-keeps-agents-waiting](hung-gateway-keeps-agents-waiting.md)
- [hung-log-says-working](hung-log-says-working.md)
- [hung-longest-log-blocks-rejoin](hung-longest-log-blocks-rejoin.md)
- [hung-stderr-hangs-its-process](hung-stderr-hangs-its-process.md)
- [hung-voter-keeps-its-vote](hung-voter-keeps-its-vote.md)
- [late-host-stays-reachable](late-host-stays-reachable.md)
- [late-link](late-link.md)
- [log-line-ended-the-process](log-line-ended-the-process.md)
- [lost-grant-refuses-its-neighbours](lost-grant-refuses-its-neighbours.md)
- [lost-writes-passed-for-whole](lost-writes-passed-for-whole.md)
- [members-file-cannot-be-written](members-file-cannot-be-written.md)
- [moved-back-unheard](moved-back-unheard.md)
- [named-host-shows-late](named-host-shows-late.md)
- [new-key-hides-earlier-members](new-key-hides-earlier-members.md)
- [old-copy-has-no-majority](old-copy-has-no-majority.md)
- [old-disk-undoes-restore](old-disk-undoes-restore.md)
- [old-sites-members-outlive-enrolment](old-sites-members-outlive-enrolment.md)
- [outages-of-the-store](outages-of-the-store.md)
- [override-ignores-spare](override-ignores-spare.md)
- [override-never-wins-on-slow-links](override-never-wins-on-slow-links.md)
- [override-outruns-clock](override-outruns-clock.md)
- [ovn-pauses-at-the-export](ovn-pauses-at-the-export.md)
- [own-work-ages-answers](own-work-ages-answers.md)
- [power-cut-empties-the-keys](power-cut-empties-the-keys.md)
- [power-cut-undoes-override](power-cut-undoes-override.md)
- [refused-removal-lands-later](refused-removal-lands-later.md)
- [repeated-revocation-keeps-old-signature](repeated-revocation-keeps-old-signature.md)
- [replacement-never-rejoins](replacement-never-rejoins.md)
- [replica-clocks-time-plans](replica-clocks-time-plans.md)
- [restore-as-root-locks-replica-out](restore-as-root-locks-replica-out.md)
- [restore-prefers-older-members](restore-prefers-older-members.md)
- [revocation-stalls-the-store](revocation-stalls-the-store.md)
- [revoked-operator-changes-members](revoked-operator-changes-members.md)
- [short-pause-ended-a-plan](short-pause-ended-a-plan.md)
- [short-terms-keep-leases](short-terms-keep-leases.md)
- [sick-agent-blocked-the-cloud](sick-agent-blocked-the-cloud.md)
- [sick-replica-stopped-the-rest](sick-replica-stopped-the-rest.md)
- [slow-clock-doubts-a-new-rebuild](slow-clock-doubts-a-new-rebuild.md)
- [slow-resolver](slow-resolver.md)
- [slow-scans-hide-a-change](slow-scans-hide-a-change.md)
- [small-files-not-synced](small-files-not-synced.md)
- [snapshot-of-another-cluster](snapshot-of-another-cluster.md)
- [snapshot-unusable-after-replacements](snapshot-unusable-after-replacements.md)
- [spare-is-passed-over](spare-is-passed-over.md)
- [stale-replica-answers-a-repeat](stale-replica-answers-a-repeat.md)
- [status-counts-a-loading-store](status-counts-a-loading-store.md)
- [suspended-leader-reads-live](suspended-leader-reads-live.md)
- [unreadable-members-file-loops](unreadable-members-file-loops.md)
- [unsaved-change-shows-late](unsaved-change-shows-late.md)
- [unsynced-witness](unsynced-witness.md)
- [wait-needs-no-quorum](wait-needs-no-quorum.md)
- [wrong-clock-ends-a-call](wrong-clock-ends-a-call.md)
- [zombie-costs-a-lease](zombie-costs-a-lease.md)

## Work or size had no bound

- [each-router-walks-every-port](each-router-walks-every-port.md)
- [export-grows-with-label-names](export-grows-with-label-names.md)
- [false-subnet-full](false-subnet-full.md)
- [large-decision-stops-the-store](large-decision-stops-the-store.md)
- [leftovers-of-networkless-subnets](leftovers-of-networkless-subnets.md)
- [many-address-pairs](many-address-pairs.md)
- [many-kept-back-stop-the-store](many-kept-back-stop-the-store.md)
- [many-mounts](many-mounts.md)
- [many-stray-subnets](many-stray-subnets.md)
- [many-subnets-without-a-network](many-subnets-without-a-network.md)
- [match-all-never-ends](match-all-never-ends.md)
- [much-used-volume](much-used-volume.md)
- [one-caller-takes-too-much](one-caller-takes-too-much.md)
- [subnet-ids-are-kept](subnet-ids-are-kept.md)
- [undescribed-subnets-are-spelt-again](undescribed-subnets-are-spelt-again.md)
- [wide-rows](wide-rows.md)

## Slips in commands, code or tests, and unknown causes

- [advice-that-is-refused](advice-that-is-refused.md)
- [another-vlans-members-are-admitted](another-vlans-members-are-admitted.md)
- [api-takes-unchecked-input](api-takes-unchecked-input.md)
- [apply-calls-rules](apply-calls-rules.md)
- [audit-pages-stand-still](audit-pages-stand-still.md)
- [bundle-keeps-anothers-certificate](bundle-keeps-anothers-certificate.md)
- [call-waited-for-a-rebuild](call-waited-for-a-rebuild.md)
- [checker-blames-an-open-provision](checker-blames-an-open-provision.md)
- [choices-ignore-an-assignment](choices-ignore-an-assignment.md)
- [console-keeps-a-silent-host-live](console-keeps-a-silent-host-live.md)
- [console-keeps-old-answers](console-keeps-old-answers.md)
- [cursor-displaced-by-finished](cursor-displaced-by-finished.md)
- [decision-with-503-takes-effect](decision-with-503-takes-effect.md)
- [doctor-misses-a-damaged-log](doctor-misses-a-damaged-log.md)
- [doctor-reads-unloaded-certificate](doctor-reads-unloaded-certificate.md)
- [drill-kills-a-stranger](drill-kills-a-stranger.md)
- [export-ends-before-its-kill](export-ends-before-its-kill.md)
- [feed-loses-what-waits-in-a-pipe](feed-loses-what-waits-in-a-pipe.md)
- [follow-quits-in-an-outage](follow-quits-in-an-outage.md)
- [group-of-newer-members-is-not-known](group-of-newer-members-is-not-known.md)
- [lab-privsep-deadlock](lab-privsep-deadlock.md)
- [ledger-closed-by-the-rules](ledger-closed-by-the-rules.md)
- [leftovers-behind-a-foreign-one](leftovers-behind-a-foreign-one.md)
- [lists-filter-on-one-row](lists-filter-on-one-row.md)
- [lost-revival](lost-revival.md)
- [manual-and-program](manual-and-program.md)
- [mistyped-host-stops-the-store](mistyped-host-stops-the-store.md)
- [new-backup-kills-the-store](new-backup-kills-the-store.md)
- [not-reproduced](not-reproduced.md)
- [one-copy-passes-for-the-vm](one-copy-passes-for-the-vm.md)
- [plan-with-nothing-to-do](plan-with-nothing-to-do.md)
- [playbook-needs-a-replica-for-the-timer](playbook-needs-a-replica-for-the-timer.md)
- [queue-offered-what-could-not-work](queue-offered-what-could-not-work.md)
- [queue-offers-an-empty-plan](queue-offers-an-empty-plan.md)
- [refusal-advises-retire](refusal-advises-retire.md)
- [refused-command-changes-things](refused-command-changes-things.md)
- [refused-verify-erases-the-verdict](refused-verify-erases-the-verdict.md)
- [release-picks-a-subnet](release-picks-a-subnet.md)
- [repeated-option-is-dropped](repeated-option-is-dropped.md)
- [reports-mislead](reports-mislead.md)
- [reservation-in-capitals-never-ends](reservation-in-capitals-never-ends.md)
- [restless-conflict-never-queued](restless-conflict-never-queued.md)
- [revoked-agent-is-never-told](revoked-agent-is-never-told.md)
- [second-command-drops-its-options](second-command-drops-its-options.md)
- [second-hand-back-erases-reports](second-hand-back-erases-reports.md)
- [true-causes-went-unnamed](true-causes-went-unnamed.md)
- [two-stories-for-the-operator](two-stories-for-the-operator.md)
- [volume-of-a-gone-vm-is-not-named](volume-of-a-gone-vm-is-not-named.md)
- [volume-of-another-project](volume-of-another-project.md)
- [interrupt-is-dropped-in-a-finalizer](interrupt-is-dropped-in-a-finalizer.md)
- [status-hides-renewal-in-a-release](status-hides-renewal-in-a-release.md)
