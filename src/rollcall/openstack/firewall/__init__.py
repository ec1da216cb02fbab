"""The forward model of neutron's Open vSwitch agent: whom its rows admit to each port, beside whom the flows do.

It infers nothing and imports nothing of the repair's, so it can judge the repair's result.
"""
