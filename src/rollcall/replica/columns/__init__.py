"""Rows in memory, as columns of dictionary codes with hash indexes. Nothing here knows what a row means.

Threads in C unpack and index an entry's rows before it is applied. Applying it then only reveals them to readers.
"""
