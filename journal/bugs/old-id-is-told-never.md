# After a restore of 0.6.0's data, an id with no era is told that it will never run

**Open, with no test. Found by** an independent tester (a model), once.

**Trigger.** Under 0.6.0 a caller sends its own id, and the create waits in a script's queue. The store is upgraded, and restored from a copy that lacks the request.

**Got.** The repeat is turned down with `request-id-has-no-era`, which says that it will never be carried out, while the queue lists the VM as possible. It later
reads `created`. A caller that followed the advice has two VMs, with different ids and addresses.

**Cause.** An id with no era is turned down unless the store has it on record. `uncertain` would be true while a host may have such a create.
