"""Reads a dump of OpenStack's databases, and converts it to the tables of a backup."""
