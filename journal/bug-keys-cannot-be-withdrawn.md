# A leaked join token or signing key cannot be withdrawn, and a token that names no host enrols any

**Found by** a model that listed the manual's limits.

**How it showed.** Whoever has a token can enrol until it expires, an hour by default. Whoever has the signing key can approve plans for as long as agents trust that key.

**Cause.** Tokens are checked by signature alone, by a process that does not read the store. Agents are given one public key when they enrol.

**Fix.** None yet. The manual's own commands name the roster's hosts in each token.

**Test.** `test_a_token_that_names_no_host_enrols_no_stranger` in tests/cli/test_enrolment.py, expected to fail. Withdrawing has no command to test.
