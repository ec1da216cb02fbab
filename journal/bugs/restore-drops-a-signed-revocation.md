# Replicas enrolled after a new signing key never listed what the old key had signed

**Found by** an independent tester (a model). Fixed.

**How it showed.** A gateway was revoked, a snapshot saved and the signing key replaced. Two machines were enrolled again, and all were
restored. `epoch renew` did not sign the revocation anew, so an agent that had been off talked to the revoked gateway. From then on,
`epoch renew` and `epoch advance` were also refused whenever one of the new replicas was down.

**Cause.** A store checked the ledger's documents with the present key alone before it listed them. So the revocation never had a
majority, and stayed due for good.

**Fix.** A replica's credentials name the keys that had ended when it was enrolled, and it lists what those signed too.

**Not chosen.** Listing whatever the ledger has: a stolen leader could then have anything signed anew. Giving the new replica the
succession among the documents that it lists: `epoch renew` would take it for done, and the other replicas would never get it.

**Cost.** Whoever has both an ended key and a leading replica can have a document listed by the replicas enrolled since. If those are a
majority, the next `epoch renew` signs it anew.

**Test.** tests/server/test_lasting_documents.py.
