# Certificates outlasted their token, and were renewed after their host's retirement

**Found by** a model that listed the known bugs. Fixed, but for certificates from before 0.6.0.

**How it showed.** A host enrolled with a token, the token was revoked, and its agent still connected. So a thief kept what a leaked bundle had given.

**Cause.** Nothing tied a certificate to its token.

**Fix.** A certificate's serial now begins with 56 bits of its token's, and has 96 random ones. `revoke --token` revokes that beginning too, which ends open links
and later ones. A renewal keeps the serial. The revocation is signed, so a new bundle knows that such a host must enrol again.

**Cost.** No replica can tell the thief's certificates from the others, so every host of that bundle is silent until it runs a new one. A script that revokes a
bundle once it has served must now say `--keep-agents`. Certificates that earlier releases issued have no such beginning, and stay good: no store or certificate records their token. That has an expected failure.

**Retired hosts.** One that connected again had its certificate renewed, for good. It is now renewed only after `readmit`. Its reports still count, on purpose:
otherwise VMs that run there would read `absent`. It gets no new VM, and the queue names `revoke`.

**Tests.** tests/outsider/test_withdrawn_trust.py, tests/cli/test_bundle.py and tests/agent/test_renewed_certificates.py.
