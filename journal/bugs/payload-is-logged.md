# The log keeps a provision's payload unencrypted

**Found by** a model that listed the known bugs. Open.

Whoever can read a replica's `data` can read it. A new leader must be able to send the order, so every replica needs it, and a key on the same disk would hide nothing.
Only encryption for the hosts would, which needs keys that agents do not have. That is a feature, and was not built. No rule can tell a secret from other text, so none is refused.
A caller can encrypt the payload for its own script, or pass a secret's name.

**Test.** tests/ledger/test_misplaced_trust.py
