"""Writes the SQL that brings a restored dump of OpenStack's databases up to date. `steps` has the order."""
