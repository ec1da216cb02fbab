"""Plumbing that several parts share."""
