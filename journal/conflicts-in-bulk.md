# Conflicts in bulk, and long lists

Each conflict took three commands. With 30% of Larkspur's VMs in conflict, `queue` printed 24 MB.

## One plan for a class

A plan for a class has the very steps that each conflict's own plan would have, so agents and approvals did not change.
We did not add a signature over a rule, such as "any stopped duplicate". An agent sees only its own host, so it could not
check that a copy is a duplicate, and the store would be choosing what to delete after the operator had signed.

Nobody looks at each conflict of a class, so the draft is stricter than `resolve`. It leaves a conflict out unless every
side's host answers, including the side that stays. A paused VM is not taken for a running one. `registrar` never keeps a
binding that no port holds, since that would take the address from every VM. What is left out is counted in the title, and
not in a new field: a plan's id is a digest of its fields, and plans that 0.3.0 approved must keep theirs.

Deletions still run one at a time, so that the first refusal stops the rest.

## The queue

More than ten of a class are one item. Ten items still fit on a few screens, and each has the evidence for its choice.
`/v1/queue` and `queue --json` stay whole and ungrouped, because scripts look for a conflict's id there. The page is a new
route. It weighs every conflict, but writes only those that it shows.

| With 35,580 conflicts, in one process on a busy machine | Seconds | Bytes |
| --- | --- | --- |
| Every item | 7.5 | 30 million |
| The first page | 4.7 | 5,445 |
| A plan of 10,000 steps | 3.2 | 7.9 million |

## A cursor is a child that stays

| Option | Why not |
| --- | --- |
| The last key, with no state | Each page is of another moment, so the list as a whole was never true |
| The same, refused once a row has changed | A cloud that provisions would never finish a list |
| Writing the whole list to a file at the first page | Two million addresses would take 30 s and 650 MB before the first row, going by 100,000 |

So the child that answers the first page waits for the next question. It costs the census, and the old copy of each page
that the store changes meanwhile. That is why only a caller who asks gets one, and why there are four at most. The console
asks for one whenever it reloads a list, so a cursor that nobody has followed is the first to make room. The price is that
a cursor dies with its replica, and the caller starts again.

A page's readings are now built from the census, with no second verdict: 100,000 addresses take 1.6 s in place of 6.0.
