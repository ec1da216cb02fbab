# Resolving a port's conflict on a nova VM stops provisioning

**Found by** an independent tester (a model), part: plans on real machines.

**How it shows.** A port is on two nova VMs, one of them stopped. Provisioning works. The operator runs `resolve port --keep`, and the plan ends `done`.
Now the losing VM is unsure of its ports and addresses, `cloud` is `blocked` ("no placement is possible"), and a provision is refused with `subnet-blocked`.
The queue says that this "clears once their agents can see it", and offers only `explain`. nova's database is lost, so nothing rewrites the metadata.

**Promise.** A conflict blocks only the resources in it, and its plan ends it.

**Cause.** `unplug` removes the card, and leaves the port in nova's metadata. `Describer._add_ports` takes a listed port that matches no card for one that it cannot see.

**Fix.** Before it removes the card, `unplug` notes the port in a metadata element of Rollcall's own. A noted port that matches no card raises no doubt.
Editing nova's element instead has no safe moment: a guest may give up the card long after the call, and needs its listed addresses until then.

**Cost.** One more call to libvirt. A VM that an earlier release unplugged has no note, and stays unsure.

**Test.** tests/real/machines/test_unplug_from_novas_vm.py. With metadata that lists no ports, provisioning goes on.
