# The repair's refusal advised retiring a host that may be running

Found by the developers (models), while reading the refusal in the logs of the outside scripts.

**How it showed.** `hosts-not-isolated` and the manual said to `retire` an unseen host "that is gone or runs no such agent". A silent hypervisor
with another network agent fits the second half. To retire it is to say that its VMs are gone, so an operator who obeyed could then release their addresses.
No run went that far; the harm follows from what `retire` means.

**Cause.** The advice was written to end the refusal, and `retire` does end it. Nobody asked what else the word says.

**Fix.** `retire` is offered only for a host that is gone for good, with its VMs. For a host with no such agent, `--isolated HOST` is true, and says nothing of its VMs.

**Test.** `test_the_refusal_offers_retire_only_for_a_host_that_is_gone` in tests/openstack/test_isolation.py, which failed before. It checks only the wording.

**Cost.** Such a host must be named at each repair.
