# Off is not empty, and a proof is remembered

## The problem

In 0.3.0 an attested host counted as one that had answered with nothing, except for what it had last reported and for
the VMs and ports that the backup put on it. A registrar's "not bound" was believed unless the address had been seen in
use a roll call after it was unbound. Both are guesses at the ordinary explanation, and the queue's own commands acted on
them. `python -m benchmarks.dark_rack ESTATE` plays that on one ledger and compares with what the estate says really runs.

The Larkspur preset, seed 1, has 18,998 addresses in use on the dark rack r52. After `attest --rack r52` and
`release --all`:

| | 0.3.0 | Now |
| --- | --- | --- |
| Real addresses that something names, and that were freed | 14,607 | 0 |
| Unbinds that `plan leftovers` offers; those of real ports | 202; 193 | 0; 0 |
| VMs that `diff` counts as gone | 5,937 | 0 |
| Real addresses that nothing names, and that read `absent` | 748 | 748 |

The last line is what attesting is for. It is also why a false attestation still does harm.

## The rule

One test replaced three cases (`outlived_binding`, the last vanishing, and a second release mark for each subnet): *an
address that a port has had is accounted for by that port's deletion, or by the answer of the whole reach.* The backup's
row, a binding and a claim are all "a port has had it". For VMs, ports, volumes and attachments an attested host is simply
a silent one.

A release is still one record for each subnet and no list of addresses. It holds its log position and the last proof for
the reach, and the same test then says whether an address was released. A property test checks that this frees exactly
what read `reserved`.

## What it costs at Larkspur, with one rack dark

| | 0.3.0 | The registrar's word for the backup | Chosen |
| --- | --- | --- | --- |
| Addresses that can be released | 83,617 | 83,567 | 71,689 |
| The same, after `attest` | 100,842 | 83,567 | 71,689 |
| Addresses that `diff` calls unknown | 20,881 | 20,931 | 32,809 |

None of these addresses can be given out before a release anyway, so the rule closes no subnet and refuses no request for
a free address. It delays the release of about 12,000 addresses of deleted VMs, 0.6% of all, until the rack answers or is
retired. The lasting cost is in a subnet with no registrar: while a host in its reach is attested, no address that has been
used there can be released, not even that of a VM which was seen deleted.

## Options

**The registrar's word for the backup** (`experiments/registrars-word`) waits only for the host on which the backup puts
the port. It keeps nearly all of 0.3.0's availability. But a VM that moved to the dark rack before the order, and whose
binding is lost, looks just like one that was deleted, and its address is released. That is the same fault as a move
after the order, only earlier, so the safe side won.

**Letting attestation free addresses that no port had** was the first version. On the preset it made 881 addresses
releasable that the backup lists with no port, although a silent registrar may still reserve such an address. The count
of gone addresses rising with `attest` gave it away. Attesting now frees nothing that anything names.

**Only the reach** was not enough either. The backup may put a port on a dark host that lies outside the subnet's present
reach, so that host is awaited as well, until it has answered once.

**Attachments stay with their volume's clients.** Treating them like addresses would keep the volumes of all 5,937
deleted VMs from reuse. An export is needed to use a volume at all, whereas a guest uses an address without any binding.
Only the host that the backup names is awaited in addition.

## Remembering a proof

With 4,000 hosts one is always down, and in 0.3.0 that erased every absence. After the retirement of r52, stopping one
hypervisor took `diff` from 7,142 gone VMs to none. It now keeps 5,927 gone and 1,205 lost. The 10 others were unknown
before that host stopped too, since the rule on traces came in.

Nothing is kept for each resource. A proof is a log position for each table, or for a subnet whose own reach is whole, and a
thing is covered by it if it was last heard of earlier. Three places to take it were considered, and only the last was built:

- From each host's last window, with no new state. A restart gives a host a new window, so the overlap is lost just when
  hosts come and go.
- As an entry that the leader proposes. A host can fall silent between a read of `absent` and that entry.
- While applying the entry that completes a roll call. The trigger must not depend on how far a replica has merged its rows,
  so it reads only the agents' answers. Looking at all 414 subnets took about 12 ms, which would be over 100 ms at ten times
  the size, so an entry looks at 500 at most.

The same proof lets a registrar speak again: what was nowhere at one moment cannot have been carried onto a host that fell
silent later. A proof lapses while a host is expected that has never answered, because it evidently left that host out.

## Lost is not deleted

`retire` is the one decision that writes things off. It now lists them first, and `diff` and the report count them as
`lost`. For a host that never reported, the backup is all there is. So some of its "lost" VMs were deleted before the
outage, and those that moved there count as gone. The report says so.

## Which addresses an attested host may hold

Whatever the host may hold stays `unknown`, and neither `release` nor `plan leftovers`
touches it. That includes any address which a port once had in the host's reach, unless that port was seen to be deleted
and has not migrated since the host last answered.
