"""Dumps, restores and scratch servers of SQL databases. Nothing here knows any application's schema."""
