# Handing back a cloud that customers use

## The problem

The watch took any change for harm. Independent testers (models) showed what that costs.

- A customer created a server during a watch. The hand-back stopped, and froze nova-compute in the middle of the build. So the cloud had to stay closed for the whole hand-back, three and a half hours at Larkspur's size.
- One guest that shut itself down stopped a batch, and so did one new entry of a neighbour cache. A full batch has 30,000 guests.
- The watch began with the daemon's process, 70 s before its first heartbeat. With neutron down, nova put off the destruction of a guest until after the watch.
- A VM that was started between the repair and its host's turn was powered off.
- A neutron server that had been stopped was in no batch, since only held daemons were.

## Who speaks for the control plane

| Option | For | Against |
| --- | --- | --- |
| The store | It outlives the command | Its rules touch no socket, and every replica would need the database's password |
| An agent on a controller | The same | A new source, new orders and a credential on one more machine. Many clouds have no agent there |
| **The command, asked by the store** | It has the credentials already, and can run the operator's own script | It can die |

Only the last was built. The store keeps the watch and every decision, and waits for each word. So a dead command lets nothing pass and begins no batch, and a change that nobody explains stops the batch after 20 s.
A new command did not see the daemons in the gap, so it begins their watch anew.

## Keeping schedulers away

All held hosts are disabled at the signature, and not a batch at a time. That needs one word instead of two for each batch, and also keeps failover from them:
InstanceHA passes over a service that is disabled. Putting that into `verified.sql` was ruled out, since whoever applies a repair and restarts the daemons by hand would be left with no hypervisor.
Instead the hand-back can start before the control plane.

The first run of that order on a real cloud passed a batch too early. The DHCP agent had started before neutron's server, so its first call was lost, and it waited 180 s for the answer.
Its heartbeats came all the while, and the watch of 20 s ended before it had done anything. So now no such daemon is released until neutron answers.

What was there is kept in the row itself, after the mark. A file or the store could be lost or restored between the two writes, and a mark also shows that an operator has not disabled the host since.
nova-compute copies the flag to a trait in placement, and takes it off only at its next pass, up to 60 s later. So enabling deletes the trait too.
neutron's agents are not disabled: an L3 or DHCP agent that is down by order removes its routers and servers.

## A guest's own shutdown

The first guess was libvirt's event, whose detail says whether the guest or the host began the shutdown. It says "guest" also after `virsh shutdown`, which is how nova stops a VM that its database has as stopped.
QEMU's `POWERDOWN` event tells the two apart, but only a connection that may write gets it. So the agent has one, for events alone.

Two requests leave no event: one through QEMU's guest agent, and one from before the agent listened. Those read `stopped_by=shutdown`. nova can still clear them, since it records a task before it asks, and reacts to a shutdown only 15 s later.

A transient domain has no row once it stops. So its departure carries one last row with the cause, which excuses whatever left in the same report.

The lab's guest is a boot sector of 33 bytes, which turns its machine off at a key or at the button. The BusyBox image would have needed a new module and a minute to boot.

## A customer's request

| Evidence | Verdict |
| --- | --- |
| The record now agrees with the machine | Useless in a watch: a wrong record agrees too, once the daemon has acted. It serves only for a host that is still held |
| nova's `instance_actions` with a user | Taken. nova's own stop is an action with no user, and voids the requests before it. Zed deletes a server on a dead host with no action, so `queued_for_delete` counts too |
| neutron's `updated_at` or revision | Ruled out from its source: a restarted agent sets each port's status, which touches both |
| Checksums of the columns that only a request changes, against those at the command's start | Taken, for neutron and cinder. It reads every port and address once |

An answer covers one thing up to one position of the log. So a customer's stop and start excuse no later stop by the daemon, and a new leader needs no memory.
At first each question still reached back to the batch's beginning, so an exact script found the customer's first stop again, as an independent tester (a model) showed.
Now it reaches back only to the thing's last change that had a cause. nova's actions get 20 s more, for clocks and reports.

## Changes before a host's turn

Refusing at the command's start would have missed the hours that a host waits. So the leader looks just before each batch, from the position of the comparison.
Only a net change of a guest's columns counts, and it keeps only that machine held.
The first version took every blank for a column that the host could not see, and so missed a port that was plugged into a VM or taken from one.

## Costs

- Under OVN, neutron's server has a batch of its own, which adds one watch.
- Each watch begins at a heartbeat: 10 s later for nova and cinder by default, and up to 30 s for neutron's agents.
- The checksums of 300,000 ports and 2 million addresses take 17 s and 350 MB, before the first batch, and a question about 500 of them under a second. That is one run, on four cores of a busy machine.
  The first version summed them in SQL and kept a dictionary of names, and took 159 s and 1.2 GB on the same cores while another lab ran there.
- A request made while no command runs, of neutron or cinder, has no evidence, and stops the batch.

## What can still hide harm

A customer's reboot [excused whatever nova built](bugs/reboot-excuses-a-wrong-record.md). A wrong attribute, such as a volume's path, still passes with one.
An edit of neutron's or cinder's database by hand during a release also passes for a customer's request.
