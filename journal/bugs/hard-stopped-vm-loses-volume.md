# A VM that was powered off loses its volume

**Found by** an independent tester (a model), with the script `field/hard_stopped_vm_loses_volume`. Fixed.

**How it showed.** A cloud with transient domains ran `virsh destroy`. After the rebuild a new VM got the stopped one's root volume.

**Cause.** The agent took that for a deletion, and the store believed it over newer backups.

**Fix.** A destroy is a deletion only with an undefine. A scan waits for that event if the domain was defined. And a standby's backup that is newer than a deletion keeps the VM's attachments reserved.

**Cost.** A transient domain that really was deleted has no cause, so its traces need `plan leftovers`, and its volumes `volume release`.

**Tests.** tests/standby/test_powered_off.py and tests/real/machines/test_hypervisor.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
