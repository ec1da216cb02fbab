# Why did CI fail by chance, and what ends that?

Three of four whole runs failed in tests that had just passed. An independent tester (a model) made most of them fail at will, with slow syncs and few cores,
and found no wrong answer from the store. The faults were the drill's, the checker's and the tests'.

## Events went by the clock alone

The conductor, the agents' parents and the senders of requests are separate processes. Each played its events when its clock said so, whatever the others had done.

| Race | Change | Before | After |
| --- | --- | --- | --- |
| A read overtook the kill of all replicas | No event overtakes an earlier change or fault: `drill/progress.py` | 14 of 16 failed, four on one core | 0 of 4, two on one core |
| `queue` ran before a conflict was queued | An estate can `wait` until the rebuild has settled | 8 of 8, with 0.1 s more for each sync | 0 of 4 |
| An agent was blinded before it had reported | The same | 4 of 4, with 0.4 s | 0 of 4 |
| A provision overtook `roster confirm`, which took 5.8 s | A command can be `awaited` | Seen once, while the first two changes were checked | Not forced |
| A kill caught a create | [The checker](bugs/checker-blames-an-open-provision.md) | 6 of 24, with 5 to 50 ms | 0 of 12 for this cause; one for the backlog, below |

"Before" is the tester's count, on another machine. tests/drill/test_order.py makes each process late on purpose.

`tests/drills.py` adds the `wait` where an estate leaves the rebuild alone for 2 s, and `awaited` where a quick command has a second to itself on a healthy store.
Estates that strike sooner keep their times. A store that settles in time is not waited for, so the workload is then the same.

- **A wait in mid-estate** was dropped. It would stretch a pause or a migration, and so make an estate's `gap_s` false.
- **Faults that wait for earlier requests** were dropped. With 2,000 requests a second, a late sender would hold up the faults.

## The suite starved itself

Linux shares the processor among sessions. All workers, with every `Cloud` and conductor, were one session, and each replica of a drill another.
Now each worker, drill and process of a `Cloud` leads its own. [quick-ci.md](quick-ci.md) had dismissed this. The tester measured a fifteenth of a share for the crowded session.

Tests with real processes now have all cores to themselves, after the labs and the simulated tests have shared them. A small drill no longer syncs the whole machine's disks.
These three were not measured apart. A network namespace for each worker was left out, since `make test` needs no root.

## Single tests

- A new agent waits for any running action under its host's name, and tests share names. One whole run failed since a host `a` was blind for that reason, as its log said.
  Whose action it was is not known: testers' clusters ran beside it. Four tests that hold an action under a common name now use `own_name`.
- The storms compared three exports that were taken in turn. A turn now counts only if the first replica's export is the same before and after it, and a difference is printed.
  That a hold ended between two exports is still inferred. If replicas really differ, this check fails as before.
- 0.2.0 takes a departure that is told again for a new one. Its test's script now tells it once. The other scripts still repeat theirs.

## What can still fail

With about a quarter of a core for each drill, three estates still failed, since their subject is what a store does within some seconds:
`flapping`'s last provision met a backlog, two replicas with bad disks had not rejoined before a third was killed, and a cut leader was not replaced before the cut healed.
Their limits were left alone.

## A kill that catches a create

tests/outsider/test_requests_through_restores.py once waited in vain for a request's last word. A replay of that run's log showed that its agent had noted the create as begun,
and the test kills every agent at a moment that it does not choose. The store rightly said `uncertain`, and asked for `abandon`, which the test's operator never ran.
It now does, but only for a create that no machine carried out, and for one on each host. [A second reader](replaced-checks.md) limited that to requests from before the kill.

## Beside other work, at a load of up to 300

| Test | Cause | Change |
| --- | --- | --- |
| test_base_of_a_retired_host | `seal` gave its roll call 5 s. Inferred from the log | It waits up to 15 s |
| test_hold_hides_an_addresses_port | The kernel collected the test's stale neighbour entry. Inferred | The entry is `extern_learn` |
| test_withdrawn_trust | It advanced the epoch before a host had vouched, which ends the roster. Inferred | It waits for that host first |
| test_settings_shown | In the set-up, before Rollcall ran, a VM of nova's never became active. [A deadlock in nova's privsep daemon](bugs/lab-privsep-deadlock.md#nova-and-cinder) would do that, and was provoked. That it caused this hang is inferred | Those daemons have one thread |

## A seal that sealed nothing

test_faults_in_a_sealed_subnet once made 2 VMs where it needs 6, at a load of about 280 on 32 cores. Their proof was `roll-call`, so the subnet was not sealed, and the first unfiltered VM closed it.
The logs show both agents without a gateway for 6 s at about the time of `seal --all`, which passes over a subnet with a silent host. That cause is inferred. The set-up now waits until the seal has taken, and so does every other lab's: `Site.seal`.

## A machine that ran out of memory

A draft of a test, run without its fix, looped until it had 105 GB. Every process stood still for 54 s, and a drill on other cores failed with one provision `uncertain`. The committed test is bounded.

## A loss before the switch had followed

test_tenants_changes once found a newer port back on its first address after the repair. Turning its port security off, and renumbering it, are the last changes before the loss, and the set-up waited only for DHCP.
If the hypervisor's agent has not yet followed, the flows still pass the first address alone, and the repair keeps what they show.
With that agent paused before those changes, the test failed in the same way, down to the eight VMs that the report warned of. With nothing paused, DHCP was ahead of the flows in 8 of 14 such changes, by up to 2.1 s.
DHCP never went back to a former address in those, so a stale update of its host file was a wrong guess.
The set-up now waits for those flows to go, and [the report names such a port](bugs/renumbering-cut-short-is-not-named.md).

test_withheld_member had the same race. It changes three ports on hv2, and waited only for hv1 and DHCP before it cut hv2 off. With hv2's agent paused, the second repair gave the renumbered port both addresses.
It now waits for hv2's flows too. test_groups_at_the_edges does not wait for hv2 either, but passed with that agent paused.

A pause of 25 s is no way to delay that agent: it loses its connection to the switch, and then hangs in os-ken.

## A full run beside eight other loads

One run shared its 32 cores with other tests, at a load of 200 to 300, and was stopped after 36 minutes. We traced each of its failures, and those of the process tests that ran beside it.

| Test | Cause | Change |
| --- | --- | --- |
| test_hold_with_a_hung_guest | The agent's own question [took the hung guest's lock](bugs/balloon-ceiling-is-the-size.md). Reproduced by a pause of 36 s | It asks ever less often |
| test_systemd | systemd calls a service running before any process has the daemon's name. The product's, and reproduced | The agent reads the services' commands |
| test_stop_undoes_a_live_change | It looked for a disk's name anywhere in the XML, and found it in the agent's new note. It failed every time | It asks for the list of disks |
| test_many_mounts | A scan of 100 VMs took over 5 s. Starvation is inferred | None |
| Three clouds | RabbitMQ did not start within 300 s, before Rollcall ran. Starvation is inferred | None |
| test_old_answers | It typed while the next page was yet to take the focus. Inferred | It waits for that page |
| Fifteen tests of lost history | They still sent an id with no era, or left the new copy of the record of steps in /run, or lacked a roster after a restore. Each failed every time | Their set-ups |

Nobody had run those fifteen since changing what they rest on. Twelve import one command from another test file, whose meaning had changed.

## An attempt that was out at the deadline

test_failover expected `unavailable` of a provision that one replica shed while two were dead. The client asks the dead ones again until its deadline, and
an attempt that is still out then rightly makes the answer `uncertain`. That cause is from reading the client, which had not changed. One test now asks each
replica once, and requires `unavailable`. Another checks Retry-After.

## A guest that was caught while it started

test_live_hand_back starts a held host's stopped guest by hand, and expected the hand-back to leave that host with "power stopped -> running". Once it said "stopped -> paused".
libvirt starts every guest paused, the agent's scan fell into that moment, and the store names the first change that it saw. Both are true, and the host stayed held either way, so the test now takes both.

The same run had [a real race](bugs/lapsed-request-still-holds-its-vm-id.md).

## A warm cache hid a failure of lint

A fresh clone of 2c798ff9 failed `ruff check`, which had passed in every working copy. A benchmark had been deleted, so an experiment's import of it was now sorted as a third party's, and ruff's cache did not notice another file's end.
That was no chance, and the import is sorted anew. The labs and the simulated tests of that run passed.

## A port with no firewall at the loss

test_floating_address failed once, on 666d3c59: the repair refused, since a guest's address was a floating IP's in the dump. That wording is given only when a host shows no firewall flows for the port, and so has just nova's metadata to go by. To refuse is then right.
The lab had lost its databases under three seconds after the port's DHCP was set up. In a passing run, neutron's agent was still refreshing that port's firewall after nova had called the guest active.

So we infer that the loss cut that work short. **We did not reproduce it,** and the failed run kept too little of the agent's log to show it. The set-up now waits until the switch has the flow, and no assertion has changed.
If it fails so again, the flows were there, and Rollcall's agent missed them.
