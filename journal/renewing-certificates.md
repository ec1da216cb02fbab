# How does an agent renew its certificate, but never a revoked one?

## Problem

A fleet is enrolled in one hour, so five years later it falls silent in one hour, unless somebody runs a new bundle on every host. Revocation is by serial.
If a renewal gave a new serial, a thief could renew first, and the operator would revoke a certificate that is no longer in use.

## Options

| Option | Why, or why not |
| --- | --- |
| A new serial, with its parent in the ledger | A restore forgets the link, and the child then outlives its parent's revocation |
| A new serial, with the first one in an extension | `rollcall revoke` with the serial that `openssl` prints would do nothing |
| A new key as well | Two files must change together. A thief of the old key could renew with it all the same |
| **The same serial, key and start, with a later end** | Chosen. One revocation ends every copy, and nothing is logged. RFC 5280 wants unique serials, but only our own gateways see these |

## Design

Agents know only their gateways' addresses, and a gateway has seen the key proved in the handshake. So the gateway asks, for one agent in its last year every 5 s.
Its replica signs if the ledger has that host connected under that serial, which a revoked or retired one is not. A lagging replica can at worst prolong a revoked serial.
An expired certificate is never renewed.

The agent checks that the issuer of its old certificate signed the new one, and that only the end has changed. So a stolen gateway cannot lock it out.
It replaces one file by a rename. The old certificate stays good meanwhile, and the connection stays open.

## Limits

- `retire` does not revoke. A retired host whose agent connects with a good certificate is taken back, as before, and is then renewed.
- A replica that enrols nobody lacks the key, and logs that it did not renew. The warning 30 days ahead remains.

## Expiry and revocation

Certificates last five years, and `doctor` warns 30 days ahead. A connected agent's is renewed in its last year, under the same serial, by any replica that enrols.
A replica serves a renewed certificate once it is restarted, and the warning stays until then. A certificate's open links end when it expires, and the other end logs why.
An agent that is expired or revoked reads `silent` although its host runs, so read its log before you `attest` or `retire`.

Revoke a replica or a gateway from a client that has the signing key. Then every agent, gateway and client
[refuses it too](../docs/promises.md#who-may-do-what), from its next contact with an honest server. They remember that in
`credentials/revocations`. A revoked replica needs [a new certificate](../docs/replicas.md#tasks).
