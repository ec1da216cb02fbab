# A daemon acts on a wrong database before the watch holds it again

**Found by** the developer (a model) of the [hand-back](../handback.md), as its limit. Open.

**How it shows.** The reloaded database says that a running VM is stopped, and the operator passes `--no-compare` or `--accept`. The first daemon that is released stops the VM.
The watch then holds that batch again, and releases no other.

**Cause.** A released daemon talks to its hypervisor directly. Rollcall learns of what it did from the next scan.

**Why no fix is possible.** Without the database, a right one and a wrong one look the same until a daemon acts. With it, `handback` compares first, and refuses by default.
The first batch is one host, which bounds the harm.

**Test.** The expected failure in tests/handback/test_batches.py.
