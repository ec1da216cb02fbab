"""Starts neutron's API before its database is repaired, behind a gate. See journal/starting-neutron-early.md."""
