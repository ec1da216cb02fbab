# Certificates: key type, two authorities, and what a handshake really costs

**Problem.** A rebuild starts with one mutual TLS handshake for each of some 4,300 agents, and prototypes had shown
that to be most of the storm. Separately, replicas must sign certificates to enrol agents, yet a stolen replica should
not be able to make an operator.

**Method.** `experiments/key-types/handshakes.py`: both ends in memory, CPU time, cases interleaved, medians of 200.
OpenSSL 3.0.19, on a machine that was heavily loaded by other work, so compare rows and distrust the absolute figures.

## A wrong guess first

The first run gave 4.5 to 5.3 ms a side for every key type and layout. I took that for OpenSSL 3.0's slow key decoding,
concluded that nothing mattered much, and moved on. It did not add up: `openssl speed` signs in 0.025 ms, and merely
writing the ClientHello, which touches no certificate, took 0.9 ms. `perf` showed generic big-number arithmetic. The
cause was the key exchange. We inherited the system's group order, and this machine's OpenSSL configuration lists P-384
first, for which 3.0 has no fast code.

| Key exchange (P-256 certificates) | Server | Client |
| --- | --- | --- |
| P-384 | 3.85 ms | 4.16 ms |
| P-256 | 0.99 ms | 1.16 ms |
| X25519 | 0.92 ms | 1.08 ms |

So the group is worth a factor of four. Our clients now name P-256 instead of leaving it to the system. On a system
that already prefers X25519 there is nothing to gain.

## Key type and layout (P-256 key exchange)

| Server / client, ms | One CA | A CA for agents | The same, and the listener trusts only it | Key and certificate |
| --- | --- | --- | --- | --- |
| P-256 | 1.28 / 1.40 | **0.99 / 1.16** | 0.85 / 0.90 | 0.13 ms |
| Ed25519 | 1.21 / 1.21 | 1.03 / 1.11 | 0.88 / 0.96 | 0.12 ms |
| RSA 2048 | 1.43 / 1.49 | 1.17 / 1.39 | 1.10 / 1.15 | 54 ms |

P-256 and Ed25519 tie. We took P-256 because browsers, which must reach the console, do not take Ed25519 certificates.
RSA would need 36 minutes to issue 40,000. Writing whole credential folders took 0.34 ms each.

The layout matters because OpenSSL sends the issuer's certificate along whenever it finds it among those it trusts, and
the peer must parse it. An agent trusts only the root, but is certified by a second self-signed authority, so it sends
one certificate. The third column does the same for the gateway's side. It is not built: it needs a second trust file on
gateways, for some 0.4 ms a handshake over both ends.

The second authority also solves enrolment. Replicas hold its key, and it carries a name constraint that permits only
URIs whose host part is `agent`. Roles sit in that position (`rollcall://agent/NAME`), so OpenSSL itself rejects an
`operate` certificate made with that key; `tests/api/test_access.py` makes one. A stolen replica can still pose as any
agent, which it could do anyway by writing to the log.

## Join tokens

A token is a document signed with the operator's key, holding the root certificate, an expiry and a list of
hosts. Replicas need no list of tokens. A token cannot be made single-use, hence the default life of one hour. At first
enrolment needed no quorum either, which [revoking tokens](bugs/keys-cannot-be-withdrawn.md) has ended.
