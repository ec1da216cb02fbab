# Three doubts on real machines that safety needs

**Problem.** Each keeps a scope from being `complete`, or a record from being `absent`, where usually nothing is wrong. Each was weighed again by reasoning alone, and kept.

| Doubt | Option | Why it lost |
| --- | --- | --- |
| A subnet with an unfiltered guest and no registrar needs a `seal` in each generation | Carry the seal over | Between two generations another allocator has run, and no report shows an address that such a guest set itself |
| A deleted local image stays `unknown` on a host with no source of volumes | Call it `absent` once no guest has it | An image that no guest has is not gone. Nobody has looked for the file |
| With nova's folders on shared storage, a hold within 11 minutes of the agent's start leaves the host unsure | Let the store match the folders, as it does for a dead nova | It can match only VMs that it knows. One that is newer than the backup, and held in a hard reboot, would return to addresses and volumes that had been given out |
