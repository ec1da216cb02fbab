# A request from before the loss excused a start on a held host

**Found by** tests/real/cloud/test_live_hand_back.py, once, on an idle machine. It had passed on a busy one.

**How it showed.** A stopped guest was started by hand after the repair was verified. Its host should have stayed held. It was released, a guest there was powered off, and the watch stopped the batch.

**Cause.** A change on a held host is excused by a customer's request since provisioning was closed, with 20 s of slack for clocks. That slack reached back into the dump.
The lab makes its VMs seconds before it dumps them, so on a quick machine the guest's own `create` fell within it. A real site would need a dump that is only seconds older than the repair, as a second repair's can nearly be.

The lab's databases were gone, so **that this was the cause is inferred** from the code and the run's times. A test with such a request showed the same excuse.

**Fix.** No request that ended before provisioning was closed excuses a change. A later hand-back, beside a control plane that runs, keeps its longer reach.

**Test.** The last one in tests/real/machines/test_openstacks_word.py.
