# Certificates outlasted their token, and were renewed after their host's retirement

**Found by** a model that listed the known bugs. Fixed.

**How it showed.** A host enrolled with a token, the token was revoked, and its agent still connected. So a thief kept what a leaked bundle had given.

**Cause.** Nothing tied a certificate to its token.

**Fix.** A certificate's serial now begins with 56 bits of its token's, and has 64 random ones. `revoke --token` revokes that beginning too, which ends open links
and later ones. A renewal keeps the serial. The revocation is signed, so a new bundle knows that such a host must enrol again.

**Cost.** No replica can tell the thief's certificates from the others, so every host of that bundle is silent until it runs a new one. A script that revokes a
bundle once it has served must now say `--keep-agents`.

**Certificates from before 0.6.0** stayed good, since no store or certificate records their token. But the token names its hosts. Revoking one that has no date now also revokes,
for each of those hosts, a serial that stands for all its untraced certificates. Above 200 hosts one serial stands for the fleet's, as every agent keeps the signed list.

The first idea was to take the form of 0.6.0's serials, 39 digits that begin with 1, as the mark of a traced certificate. One random serial in 128 has that form, so 31 of 4,000
old certificates would have survived. `enroll agents` also issued random serials, which would have been refused for good. So every agent's serial now has 32 fixed bits, and 0.6.0's
certificates of those hosts end too. A bundle replaces its host's certificate, so a fleet that has been upgraded loses none. Replacing the agents' key would also have worked, but silences every host.

A token that 0.6.0 made, and that replicas of 0.5.0 took in the middle of an upgrade, looks traced and is not. Revoking any older token that names those hosts ends them, as does `revoke --cert`.

**Retired hosts.** One that connected again had its certificate renewed, for good. It is now renewed only after `readmit`. Its reports still count, on purpose:
otherwise VMs that run there would read `absent`. It gets no new VM, and the queue names `revoke`.

**Tests.** tests/outsider/test_withdrawn_trust.py, tests/cli/test_bundle.py and tests/agent/test_renewed_certificates.py.
