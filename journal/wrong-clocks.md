# A wrong clock or certificate at a cold start

**Problem.** An independent tester (a model) cut the power to five replicas and started one two days behind. To it, its peers' certificates had not
begun. A cold start needs all five, so the store stayed down. `status` said that the replica "cannot be heard", and offered an empty disk or
`override --accept-data-loss`. A flat battery is enough for this, and it shows just when the power has failed.

## A clock that is behind

| Option | Why not, or why |
| --- | --- |
| Only name the cause | It still takes a human, in the middle of an outage |
| Issue certificates that begin in 1970 | No help to a cluster that exists. And a replica or agent in 1970 would then take every expired certificate and approval, where now it takes none |
| Skip the start on every link | The same |
| Start without that replica | Its disk may hold the only copy of an acknowledged write |
| **Skip the start on the log's links alone** | Chosen |

The start of a certificate from our own authority protects nothing, and no saved write rests on the time of day. OpenSSL can only skip both dates, so
the log checks the end itself, against the later of its clock and the start of its own certificate. So a slow clock revives no certificate that it did not before.
The authority's own end is no longer checked on these links, but is on all others.

That replica's API and gateways still refuse everyone, and clients and agents pass them by. Pings carry the time, so the others say whose clock is two or more hours off.

**What I nearly missed.** Such a replica used to have no quorum, and so enrolled nobody. With one, it would take expired tokens and issue certificates
that ended decades ago. It now declines while its clock is before its own certificate, and the host asks another.

## A clock that is ahead, or a certificate that is bad

These still stop a cold start. A replica could distrust a clock by which its own certificate has ended, but it cannot tell that from a true expiry, and
would then talk to any holder of an expired certificate. So the cause is named. The handshake now needs no clock, so the side that objects knows exactly why.
At first it also told every peer that it refused, and a fault test caught that: the holder of an expired certificate must hear nothing. Now a replica tells only if its own
certificate has ended by its clock too, since then the clock is the suspect. Another authority's certificate fails in the handshake: one end has OpenSSL's reason, and the other knows only that its peer hangs up.
While a voter is known to be up but kept out, the advice is to mend that, and no override is offered.

**Not covered.** If every replica is behind, the log runs, but no client can connect to be told why. Only the replicas' logs say it.

## Warning of expiry

| Option | Why not, or why |
| --- | --- |
| Put each agent's expiry in the ledger | A stored field and a pass over 40,000 connections, for a figure that decides nothing |
| A series for each certificate | 4,000 series that mostly end on one day |
| **Each gateway tells its replica of the first to end, every 5 s** | Chosen. `doctor` and Prometheus ask every replica anyway |

Clients come and go, so their requests are counted instead, once the certificate has under 30 days left. An agent that is not connected is in no figure.

**Agents do not renew their own certificates.** Revocation goes by serial, so a thief who renewed first would escape it, and expiry would no longer end a stolen key.
Renewal needs a certificate to carry its ancestors' serials, or to keep its own. Neither is built.
