# A cancel that was reported as refused frees a later reservation

**Found by** an independent tester (a model). Fixed.

**How it showed.** The client sent a cancel to a paused replica, and then a copy to another, which refused it with `no-such-reservation`. The caller sent its request again and got a reservation.
The first replica woke and cancelled that, and its address went to another VM.

**Cause.** The store remembers no refused cancel, and the client took one refusal for final while a copy was still out. Changes of members had the same fault, and a rule for it, which cancels did not use.

**Fix.** A cancel counts as refused only once every copy has been answered. Otherwise it is `uncertain`. Decisions and orders need no such rule, since their refusals are saved under their ids.

**Test.** tests/client/test_late_changes_of_members.py, now for both calls.

**Cost.** While a replica hangs with a copy, a refused cancel takes the client's whole timeout and ends `uncertain`.
