"""Reads a dump of OpenStack's databases as a backup."""

from rollcall.backup.openstack.dump.conversion import convert

__all__ = ["convert"]
