# Bugs of 0.3.0's ledger that the rules of evidence had already closed

**Found by** independent testers (models), parts: ledger, history and field. Their scripts pass on 0.4.0 with no further fix.

At first nearly all their scripts passed, also those whose cause was plainly still in the code. They never confirm a roster, and with no cables nothing
is then `absent` or free. So each was run again with `rollcall roster confirm` after the rebuild, and only these still passed.

| Bug | Test |
| --- | --- |
| 72 MB of rows that came and went crashed every store. The report's own blocks are now kept, and nothing is packed inside `apply` | `tests/ledger/test_much_used_volume.py`, the last |
| A moving VM's parts were freed if only its own row had a cause, or once the destination showed the VM alone | `test_parts_move_although_only_the_vm_has_a_cause` |
| An address with no port stayed `moving` for ever | `test_an_address_with_no_port_does_not_move_for_ever` |
| The deletion of a failed migration's copy ended the next flight, or hid a later deletion | `tests/ledger/test_retries.py` |
| A roster did not move a silent host that had reported | `test_a_roster_moves_a_silent_host_that_has_reported` |
| A deleted copy made the VM on an attested host `absent` | `test_a_deleted_copy_says_nothing_of_the_vm_on_an_attested_host` |
| A gateway written in full was given out | `test_a_gateway_written_in_full_is_not_given_out` |

The simulator's seeds 70100107, 70109247 and 70508728 pass ([copies-and-counts.md](../copies-and-counts.md)).
