"""Opens what earlier releases stored.

`conversion` has `rollcall_v04` replay the log of 0.4.0 or an earlier release, which gives a snapshot of format 4.
`from_4` turns that into format 5. It works on plain data and calls no rule, so it is kept for good. `recent` replays
the logs of later releases with today's code, under `facts.switches`.
`upgrade` has all replicas take one result, and is what the store calls.
"""
