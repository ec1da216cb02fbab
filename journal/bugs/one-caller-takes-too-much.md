# One caller could fill a replica's memory, or cost it its leader

**Found by** an independent tester (a model).

## Long answers

**How it showed.** 24 callers fetched 36 MiB each and kept their connections. The API process grew to 1.8 GiB, or 2.6 GiB if they stopped reading.

**Cause.** An answer was written in one piece after its request had left the lane, and the connection kept the last response.

**Fix.** `api/outflow.py` sends long answers in pieces and keeps nothing. They share a budget of 256 MiB, of which one certificate gets half. A reader that has stalled for 5 s gives way to a new one.

Sending within the lane would have been simpler. But then sixteen stalled readers could shut the operator out of `queue`, whose short answer needs no budget at all.

**Result.** In the tester's script the API process ended at 55 MiB. With stalled readers it ended at 482 MiB, since the errors of broken connections kept their answers, and at 156 MiB once they no longer did.

## Large decisions

**How it showed.** An `attest` of 199,000 long names (57 MiB) cost two elections.

**Cause.** A decision is one entry of the log, and only its number of names had a limit.

**Fix.** A decision may have 8 MiB, and a roster 16. The first limit was 4 MiB, but a test fills the log with decisions of 4.4 MB, which do no harm. Its kind is read before the rest is decoded. Decisions under way share 128 MiB.

Even 199,000 short names kept each new leader busy for 0.6 s, and on starved cores that cost one election after another. So a long list with more names than there are hosts is refused before it is logged.

**What is left.** An approved plan may still have 64 MiB, since the store takes all its steps or none. Each step needs the operator's signature. Sending a plan in parts, as a backup is sent, was not built.

**Tests.** tests/api/test_long_bodies.py.
