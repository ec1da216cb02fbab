# Creating a domain so that its outcome is never wrong

**Start, then define: the first version.** `createXML` leaves nothing behind when the start fails, which made refusals simple.
But libvirt finishes a call whose caller has died. With libvirtd hung and the agent restarted, the new agent's first scan could
come before the queued call, the store would place the VM elsewhere, and two copies would run. This was found by reasoning
while writing the fault test, not seen.

**Define, then start: chosen.** The start is sent only by a living agent that saw the definition succeed. So the worst late
arrival is a stopped definition, which reads as a conflict. A failed start now undefines the domain, and the collector must
not report it as having come and gone, or the store would take its port as proof that the VM was created.

**Exactly the ordered rows.** The first version added attributes (domain name, tap) to a created VM's rows. When an action ends
in doubt, the agent decides by looking for the ordered rows, and would have reported "nothing was created" beside a running
VM. The order is now kept in the domain's metadata and reported as it was.

**A slow lab.** A create first took 17 s, and a plain `virsh define` 5.8 s. The lab hid KVM by mounting `/dev/null` over
`/dev/kvm`; libvirt, able to open that, seems to have taken KVM for newly usable and probed QEMU again at each call. With a
read-only file there, they took 0.7 s and 0.05 s (one run each, on a busy machine).

## What outlives the agent

An action's program, or its call to libvirt, outlives the agent, and a restarted agent waits for it, since killing it would not recall a request to a daemon.
The host is blind after 30 s, and the program's session is killed after `act_timeout_s` (an hour). Kill it sooner only if its request cannot still take effect.
What it leaves running after exit 0 stays. If the agent is a container's first process, all its programs end with it.

On a libvirt network with DHCP, a new VM gets a host entry, which `delete` removes.
