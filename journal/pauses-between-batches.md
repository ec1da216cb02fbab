# The pauses between batches

## The question

[At Larkspur's size](where-the-time-goes.md), eight batches of hypervisors took 1,610 s where their watches need 1,240. Where did the rest go?
Small labs show pauses of a second or two. The full size needs 64 GiB and 32 quiet cores, so one borrowed machine answers it.
