# A reserved VM on plain libvirt loses its request's project, name and ports

**Open.** Billing cannot tell whose it is, and a port that exists reads `absent`.

**Found by** an independent tester (a model), with the runbook on real libvirt.

**How it shows.** A script builds a reserved VM with the answer's UUID and MACs, on Linux bridges, whose cards have no place for a port's id.
The site has no `metadata` setting. The request is `created`, but:

- `get`, the feed and the export give the VM no project, and the domain's name. The customer's report does not list it.
- The feed lacks each address that no filter names, and `search` for that address finds nothing.
- The request's answer still names its ports, and `get port` calls them `absent`.

**Likely cause.** Blanks and made-up ids are filled in from the backup, but not from the request.

**Tests.** Two in `tests/ledger/test_reserved_on_plain_libvirt.py` are expected to fail.
