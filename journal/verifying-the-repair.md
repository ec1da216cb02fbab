# Verifying the repair

## The problem

48 bug notes had the repair in their title, and each was found after OpenStack had acted on it. Nothing ran the SQL, or looked at its result, before the operator did.

## The rule

`rollcall verify` restores the dump on a MariaDB of its own, applies the repair, dumps the result and compares that with a fresh export. It writes `verified.sql` only if neutron's records
differ in nothing, or the operator has accepted each line. A line has both values, so a difference that changes needs accepting again. A VM that differs is locked in the same transaction.
`repair.sql` stops at its first statement unless `verified.sql` has set a variable. At first that held only under OVN, and under Open vSwitch a change between the export and its use went unseen.

## Signing

At first an acceptance was only a file, since MariaDB applies the script and would check no signature. And a difference that was to be mended through the API had to be accepted, which
made "I will mend this" and "let neutron undo this" the same line. The harm is done by a daemon and not by the SQL, so the check belongs where daemons are released.

`verify` now signs a verdict with the operator's key. It lists what is accepted, and each other difference with the hosts whose daemons would act on it.
`handback --repair` checks the signature and the generation, and leaves those hosts out of the permit that agents check.

| A difference that nobody has accepted | Outcome | Why |
| --- | --- | --- |
| On a host that the operator has isolated | The SQL is written, and the verdict keeps that host held | The rest of the cloud need not wait for one router |
| On another host | Nothing is written | A hold does not outlast a reboot, and only isolation does |
| In OVN, or in a row of no known host | Nothing is written | The operator starts neutron's server, and we cannot hold that back |

## Under OVN: neutron's sync, or our own comparison

`benchmarks/ovn_repair.py` makes 300,000 ports on 1,500 networks, with a northbound copy of 359 MB, and disables 2% after the dump. It has only six VMs. Each figure is from one run, on cores that were
shared with other work, at load averages of up to 170 on 32.

| | Time | Memory, without MariaDB's |
| --- | --- | --- |
| Writing the repair | 62 s | 2,150 MiB |
| `verify`, with the restore, [comparing directly](repairing-from-ovn.md) | 178 s | 1,888 MiB |
| 2025.1's `neutron-ovn-db-sync-util` into an empty database (`experiments/neutron-sync`) | Stopped after 580 s, with no port written yet | 5,498 MiB |

We do not know how long the whole sync takes. It also needs the site's neutron, its configuration and OVN's programs on the operator's machine. It stays as the tests' oracle.

## Under Open vSwitch

The agents have no dry run. `verify` writes a second repair from the result, applies it, and compares each table that `policy.py` says a machine shows. Any row that moves is a difference, and so is each
reason to keep an agent stopped. Comparing the second repair's statements would not do, since every repair lifts what was withheld and withholds it again. This finds a repair that did not do what it meant, a change since the export,
and whether an operator's mending worked. It cannot find what the repair's own comparisons overlook.

## VMs

Host, power, size, cards and volumes are compared, from the tables that a hard reboot reads. nova's own `_get_guest_xml` would compare everything, but it runs only on the hypervisor, in nova's Python, with a conductor
on the scratch server. Agents have no way to run that, so `features.py` and `understood.py` still judge the rest of a domain.

So `verify` has not replaced those lists, as it was meant to. We weighed three ways, and built none.

| Way | Against it |
| --- | --- |
| Agents run nova's code on request | A new kind of order that runs private methods of five releases as root on every hypervisor, with each VM's records sent along |
| `verify` runs it on the operator's machine | It needs the site's nova there, each host's `nova.conf` and capabilities, and every domain's whole XML in the store |
| Lock each VM that has changed since the dump | It needs no list, and locks every newer VM |

Both of the first would still need a list of what libvirt adds to nova's XML, which is most of `features.py`. That list names what is known, so a new element costs a needless lock and no harm.
