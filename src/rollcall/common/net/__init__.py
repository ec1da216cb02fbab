"""Sockets, TLS and certificates."""
