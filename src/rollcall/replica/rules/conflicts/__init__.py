"""Which resources are claimed twice, or are on the move, going by the claims alone.

Nearly all rows agree, so only the keys that the kernel flags are put to the rules, and only when something needs them.
"""
