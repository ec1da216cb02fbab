# A cloned disk with an older definition of a VM frees the volume that the VM has open

**Found by** an independent tester (a model), part: the round's last fixes.

**How it shows.** A hypervisor is silent, and its VM runs on with a volume. A second machine starts from a copy of its disk that was taken
before the volume was attached. So it has the credentials and the VM's definition, stopped and without the volume. With nobody's action, the
attachment reads `absent`, and the volume is given to a new VM. In the test the storage node shows no export of it.

**Promise.** Promises 4 and 5. docs/promises.md: if the first of two agents is silent, "what the second lacks reads `unknown`".

**Cause.** An attachment is doubted only through its VM's flight, and `stays.take_untold` opens none for a VM that the second machine has too.
`changes._change_rows` doubts lacking volumes, exports and bindings, but not lacking attachments.

**Test.** `tests/outsider/test_second_machine_detaches.py`. With `ROLLCALL_CONTROL=1` the second machine is empty, and it passes.

**Fix and cost.** [The second machine gets a source of its own](second-machine-with-definitions.md), so the first one's attachment never ends.

Making the host unsure of its attachments had failed: where storage lists its exports, only a volume's clients are asked, and here it lists none.
