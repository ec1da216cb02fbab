# A dark host's port that the first repair kept out of a group does not return to it

**Open.** Under Open vSwitch. It opens nothing and is named, but the port misses its group's later rules and members. Found by an independent tester (a model), once, on 2026.2.

**How it showed.** A VM had migrated to the dark host after the dump. After the second repair it was outside its default group, with its traffic in four groups of the repair's.

**Likely cause.** That run's repairs were not kept, so this comes from the code and the simulation. Since 2025.1 a host forgets a member that migrates away, so the first repair finds the unseen port unlisted, and keeps it out.
All answering hosts then follow that. The second repair prefers their lists to the isolated host's, and so reads the first one's guess back as evidence.
In 200 simulated clouds whose lists lag, 12 true members on the dark host were kept out, 7 of them since a host lacked their address. None returned.

**Why it is not simply put back.** The other members would admit it anew, which no flow of theirs bears out, and the hand-back's watch would stop. The isolated host's list could be stale too.

**Remedy.** `openstack port set --security-group GROUP PORT`. It has no test.
