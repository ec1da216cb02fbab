# Certificates outlast their token, and their host's retirement

**Found by** a model that listed the known bugs. Partly fixed.

**Fixed.** A retired host that connected again had its certificate renewed, for good. It is now renewed only after `readmit`. Test: tests/agent/test_renewed_certificates.py.

**Kept.** Its reports still count. If they did not, VMs that run there would read `absent`. It gets no new VM, and the queue names `revoke`.

**Open.** Certificates that a revoked token has enrolled stay good. One bundle enrols the whole fleet, and no replica can tell the thief's certificates from the others,
so ending them all would silence the cloud. Each replica logs the serials beside the token. `rollcall enroll agents-key` now ends every one at once.

**A fix to try.** Begin each certificate's serial with its token's, and let `revoke --token` end them on request.

**Test.** tests/outsider/test_withdrawn_trust.py
