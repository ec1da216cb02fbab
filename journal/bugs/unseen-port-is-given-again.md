# A spare port that a silent host's VM had was given to a second VM

**Found by** an independent tester (a model). Fixed.

**How it showed.** Under Open vSwitch, two running VMs had one MAC and address.

**Cause.** Volumes that a silent host may have were held, and ports were not.

**Fix.** While a host is unseen, each spare port gets `rollcall_withheld` as its device, and nova refuses a port that has one. So does the port of a VM that is seen but cannot be recorded. A later repair lifts that. OVN shows each port's device, so none is withheld there.

**What lost.** Disabling the port. nova still gives it out.

**Cost.** No spare port can be used until the second repair.

**Tests.** tests/openstack/test_values_that_act.py and tests/real/machines/test_verify_both_ways.py.

**Rerun.** The tester's script is right on real services. So is its control.
