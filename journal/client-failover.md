# Clients: ask a second replica early, and open connections slowly

## A hung replica sends no reset

A paused or cut-off replica leaves a connection open and silent. A timeout and a retry cannot serve provisioning: a
good answer may take 15 s, yet a leader's death should cost at most 3 s. But every operation is idempotent by an id
that the client chooses. So a client never waits for an attempt to fail: after a short while it also asks the next
replica, and takes the first final answer. One attempt for each replica bounds the extra load at 3 or 5 times, and only
for calls that are already slow. The policy is one object without sockets (`client/failover.py`), which the blocking
and the asyncio client both drive; every failover test runs against both.

It also tracks whether any replica *may* have received a write. Only a failed connection and a 4xx prove that one did
not. That is why shedding answers 429 and not 503: a 503 may come from a store that had already proposed the request.
The blocking client uses `http.client` rather than urllib3 because connecting is a separate step there, which both
tells the two cases apart and lets us check the server's role before sending anything.

## The handshake collapse

The first asyncio client left connections to aiohttp's pool, with up to 512 for each replica. The first load test, 2,000
reads/s against a scripted service on a heavily loaded machine, never finished: calls failed at their 20 s deadline and
the server logged hundreds of peers hanging up. My reading: after one stall, every waiting request opened its own
connection; each handshake cost the server as much as ten reads; attempts timed out, which closed connections, which
called for more handshakes.

Now requests queue for a window of connections that starts at 4 and widens by one every 10 ms while any wait. An
attempt's timeout starts when it gets its turn, one that lost is cancelled only if it has not been sent, and a broken
connection narrows the window. The same test then completed all 10,000 reads, twice, with nothing in the server's log.
They were late (median 7 s), since the machine gave the client too little CPU for that rate; but overload became a
queue and not an outage. The server helps too: it accepts one connection for each turn of its loop.

The window had a fault of its own, and [was replaced](request-latency.md) by a queue for the first free connection.

## Busy is not hung

That run showed a second fault. Once the client was behind, every call outlasted its patience and went to all three
replicas, and the client's CPU time for a read rose from 0.4 ms to between 1.2 and 1.5 ms, against real replicas too.
Asking others helps only if the first replica is hung or cut off. So a call now holds back while that replica is giving
final answers to other calls of the same method, for 2 s at most, since a single connection can be the dead one.

At 0.4 ms a read, aiohttp's client also left no room at 2,000 reads/s. We replaced it with a bare protocol and
httptools' parser, until [HTTP got processes of its own](api-processes.md); both are in commit 791bcde. Sixteen callers in a
closed loop against a scripted service, alternately, on the same loaded machine:

| Transport | Client CPU for a read | Reads/s |
| --- | --- | --- |
| aiohttp | 328, 337 µs | 2,409, 2,539 |
| httptools | 206, 199 µs | 3,012, 2,815 |

With both changes, the open-loop test at 2,000 reads/s had a median of 5 ms instead of 7 s. We did not measure the two
apart in that test.

## Failed handshakes were invisible

asyncio's and uvloop's servers drop a failed TLS handshake without a word, and the client sees only a closed
connection. Wrong and expired certificates must be logged, so the API accepts sockets itself and hands each to
`connect_accepted_socket`, which raises the cause. For the same reason a client looks at its own certificate's expiry
after a failure: nobody else will tell it.
