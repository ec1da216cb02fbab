"""The choices that change things: provisions, plans, the operator's decisions, roll calls and the trimming of history.

The leader's `planner` watches the facts and its own clock, and proposes entries. Each is checked again when it is
applied, in the log's one order, so a deposed leader's late proposal does no harm.
"""
