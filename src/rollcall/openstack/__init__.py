"""Brings a restored dump of OpenStack's databases up to date: writes the repair, verifies it and applies it."""
