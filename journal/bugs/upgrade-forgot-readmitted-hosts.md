# After an upgrade, a seal did not wait for a host that had been attested and readmitted

Found by reading the converter.

**How it showed.** Under 0.3.0 a host was attested, its subnet sealed, and the host readmitted. After the upgrade, and before that
host's first report, an address that it held was given out. Had all this happened under 0.4.0, the request would have been refused.

**Cause.** The converter filled `once_attested` from the hosts that were still attested. 0.3.0 kept the others only in its audit log.

**Fix.** `rollcall_v04/from_v03/words.py` reads the names from that log. A record names 50 hosts at most. If a `readmit` named more, every host that has
not been covered in this generation counts.

**Test.** `tests/formats/test_spellings_and_words.py`.

**Cost.** After so large a `readmit`, a host that was never attested and has never reported also holds up the seals in its reach, until
it reports or is attested. The audit log keeps at least the last 90,000 decisions, and an older `readmit` is not seen.
