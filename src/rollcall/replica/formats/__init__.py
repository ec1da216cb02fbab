"""Opens what earlier releases stored.

`conversion` has `rollcall_v04` replay the log of 0.4.0 or an earlier release, which gives a snapshot of format 4. Each
`from_N` turns a snapshot of format N into the next. It works on plain data and calls no rule, so it is kept for good.
`upgrade` has all replicas take one result, and is what the store calls.
"""
