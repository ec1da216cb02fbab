"""The state of one resource: `live`, `absent`, `reserved` or `unknown`, with the reason and the evidence."""
