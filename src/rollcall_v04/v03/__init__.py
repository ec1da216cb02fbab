"""The ledger of 0.3.0, which also reads what 0.1.0 and 0.2.0 wrote, less all that applying a log never calls.

An entry of theirs means what these rules made of it: a grant that today's rules would refuse was still carried out. So
nothing here is ever mended, and nothing but `from_v03` imports it.
"""
