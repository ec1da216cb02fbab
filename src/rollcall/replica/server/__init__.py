"""Laying out a cluster on disk, and running one machine's share of it."""
