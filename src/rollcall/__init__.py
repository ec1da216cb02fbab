"""Rollcall rebuilds a private cloud's management database from what is still running."""

__version__ = "0.7.0"
