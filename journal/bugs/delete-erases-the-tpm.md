# `delete` erases the state of a VM's TPM

**Found by** an independent tester (a model), as a lead from reading the code.

**How it shows.** A VM with an emulated TPM is deleted by a plan. libvirt removes the TPM's state, which may hold the keys to the VM's disks, and which
the copy that was kept may share. NVRAM was already kept.

**Promise.** Rollcall never deletes data.

**Cause.** libvirt erases that state when a domain is undefined without `KEEP_TPM`, and when a transient one stops.

**Fix.** `delete` passes that flag, and first defines a transient domain that has such a TPM. libvirt before 8.9 lacks the flag, so there the step fails with nothing changed.

**Cost.** The state stays in /var/lib/libvirt/swtpm until somebody removes it.

**Test.** tests/real/machines/test_delete_keeps_the_tpm.py.
