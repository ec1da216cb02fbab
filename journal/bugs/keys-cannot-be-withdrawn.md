# A leaked join token or signing key could not be withdrawn, and a token that named no host enrolled any

**Found by** a model that listed the manual's limits.

**How it showed.** Whoever had a token could enrol until it expired, an hour by default. Whoever had the signing key could approve
plans and make tokens for the life of the store.

**Cause.** Tokens were checked by signature alone, by a process that did not read the store. Agents were given one public key when they
enrolled, and a later bundle left it alone.

**Fix.**

- A token enrols only the hosts that it names, and `enroll token` wants some.
- A token has a serial, the digest of what it says, which goes on the existing list of revoked serials. `revoke --token` reads it from a
  token or a bundle. The enrolling process reads through a quorum before each certificate, and that answer brings the list.
- `enroll signing-key` replaces the key. The new public half travels as the first did: by copy, or in a bundle, which now enrols a
  host anew if its key differs. Revocations that a machine has saved still count, although the old key signed them.

**Why a new option and a new command.** Nobody can work out a token's serial by hand. And nothing made a signing key but `init`, which
makes another cluster.

**Not chosen.**

| Idea | Why not |
| --- | --- |
| Check tokens against the replica's own copy of the list | A replica that had missed the revocation would give a certificate that lasts five years |
| Revoke a token's certificates with it | One bundle enrols the whole fleet. The log names the token beside each serial instead |
| Tell agents of the new key over their links | The old key cannot vouch for the new one, so it needs a new document, signed by the root, and a change of key in every running process |

**Cost.** Enrolling needs a quorum, and waits up to 10 s for one at each replica. It costs one read. 0.3.0's runbook made a token with no
hosts, which now needs `--roster`. Replacing the key touches every machine, and a host that is out of reach trusts the old key until
then; to use it there, a thief also needs a gateway's or replica's certificate.

**Tests.** The last three of tests/cli/test_enrolment.py and `test_a_token_that_names_no_host_enrols_no_stranger`; the last two of
tests/cli/test_bundle.py; `test_a_join_token_works_against_a_running_server` in tests/cli/test_real_cluster.py.
