"""Reads and repairs a database of any schema, through a map that its owner has written. See docs/maps.md."""
