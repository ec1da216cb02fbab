"""The choices that change things: provisions, plans, the operator's decisions, roll calls and the trimming of history.

Only the leader makes them. Its `planner` watches the facts and its own clock, and logs *rulings*: effects, with a guard
that voids them if contrary news is logged first. Nothing here changes a fact, so any release may change any of it.
"""
