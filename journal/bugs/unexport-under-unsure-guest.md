# `plan delete` of one VM ends the export that another running VM uses, if their host is unsure of that VM's disks

Found by an independent tester (a model), whose part was plans, the queue, actions and grants.

**How it showed.** Two VMs on one host share a multi-attach volume. The host becomes `unsure` of one's attachments, so that
attachment reads `unknown`. `plan delete` of the other VM then stops serving the volume to the host, and ends `done`. It does so
whether the doubt began before the draft or after the approval. With the attachment reported, the export stays.
docs/evidence.md says: "An export is neither offered nor removed while its client is `unsure` of any attachments".

**Cause.** `Grounds.objection` asks `unsure.unseen_users` only if `_tidies`, that is for `plan leftovers`. `Steps.unexports`
counts only current attachments as staying. `plan detach` and `resolve` go through the same code.

**Fix.** No plan drafts or sends an `unexport` while its client is unsure of any attachments. The export then stays until
`plan leftovers` can take it.

Test: tests/outsider/test_unexport_under_unsure_guest.py.
