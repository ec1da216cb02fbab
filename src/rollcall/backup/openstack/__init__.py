"""OpenStack's databases: read a dump of them as a backup, and write the SQL that brings a restored one up to date."""

from rollcall.backup.openstack.dump.conversion import convert
from rollcall.backup.openstack.repair.steps import write_repair

__all__ = ["convert", "write_repair"]
