# Two VMs on their subnet's registrar could share an address unnoticed

**Found by** an independent tester (a model), part: ledger.

**How it showed.** A hypervisor was also the registrar. All its VMs' addresses read `reserved`, one of them on two VMs, and the subnet was `complete`.

**Cause.** Every address row from a registrar was a binding, and bindings neither clash nor make anything `live`.

**Fix.** After each report of a registrar that has had VMs, a row is a claim if that host also reports its port on a VM, and is a binding again once the
port has left. Such a claim counts as bound, so the registrar stays trusted.

The first version recast every such row. A host with two sources, such as libvirt and dnsmasq, has two rows for one address, and these then
read as a conflict. Only the first of them becomes the claim.

**Test.** `tests/ledger/test_one_address.py`, the last three.

**Cost.** A pass over that host's addresses for each of its reports that changes rows. Other hosts pay nothing.
