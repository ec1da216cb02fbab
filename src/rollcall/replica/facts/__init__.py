"""Everything that the store keeps: what machines, the backup and the operator have said, and what has been decided.

Facts change only when a log entry is applied, so replicas at one index hold the same. They say nothing of whether a
resource is live, absent or free: `rules` works that out when it is asked. `State` is what a snapshot saves besides
rows, with one section for each subject. `Facts` adds the rows and indexes.
"""
