# Safe by default

The repair kept each value of the dump unless somebody had written a rule against it. `repair/policy.py` turns that round:
each column is harmless, shown by a machine, or given a safe value, and a test fails on any other.
