"""Applies the log to the facts. An entry tells what was said, or what the leader has decided, and nothing here judges.

What this package and `facts` do with an entry is that entry's meaning. Once released it never changes: a release that
needs something else adds a kind of entry or effect.
"""
