# Verifying the repair

## The problem

48 bug notes had the repair in their title, and each was found after OpenStack had acted on it. Nothing ran the SQL, or looked at its result, before the operator did.

## The rule

`rollcall verify` restores the dump on a MariaDB of its own, applies the repair, dumps the result and compares that with a fresh export. It writes `verified.sql` only if neutron's records
differ in nothing, or the operator has accepted each line. A line has both values, so a difference that changes needs accepting again. A VM that differs is locked in the same transaction.
With `--northbound`, `repair.sql` stops at its first statement unless `verified.sql` has set a variable. Under Open vSwitch it can still be applied as it is, since the export's refusals guard it as in 0.4.0.

An acceptance is a file, as for `--delete`, and is recorded in `verified.sql`. We did not sign it with the operator's key: MariaDB applies the script, and would check nothing.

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
