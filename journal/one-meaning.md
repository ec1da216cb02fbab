# One meaning for each word

## Problem

An independent reviewer (a model) could not read the ledger's rules. Listing the words for docs/ledger.md then showed seven meanings of "witness",
five of "gap" and four of "proof", often two in one file.

## Choice

The meaning that users already see keeps the word, since a public name cannot change.

| Word | Keeps | Its other meanings are now |
| --- | --- | --- |
| Witness | A word at second hand, on an address or a host (`witness=true`, `needs_witness`, `known_from`) | Guarantor, trace holder, respondent, and the agent's kernel copy |
| Gap | A migration's time on no host (`gap_s`) | `State.history`, disappearance, hole, `leaderless_s` and the agent's `lapses` |
| Proof | What shows that nobody has a thing (`Proof`, and an address's `proof`) | Nonce and `ChallengeReply`. `rules/grants/proofs.py` is `checks.py` |

Stored and sent names stay, by `name=` and `tag=`, and tests/formats/test_encoded_names.py lists each renamed field with its encoded name.
This page first said that the comparison with the last release's files covered them all. An independent reader (a model) removed `name="batch"` and the feed's `name="gaps"`, and all 619 format tests passed.
That comparison goes by the names in the code, and the feed's `Missing` lies outside the state that it walks. Earlier pages of this journal keep the old words.

## Not taken

- The reviewer would have kept "witness" for the hosts that vouch for a history, and called the rows hearsay. But scripts write `witness=true`, so the rows would have had two names.
- "Basis" for an address's proof fails likewise, since answers and exports have a `proof`. "Absence" for a VM's time on no host would have clashed with `absent`, which such a VM need not be.
- "Hold" and "release" keep several meanings. Two of each are public, and which one a line means cannot be told mechanically.
- Five phrases are stored or sent, and then compared, such as `allowance.SPENT`. The reviewer asked for codes in their place. But released stores, agents and repaired databases hold the phrases,
  so each would have needed a code, a new format, and the old comparison as well. The phrases are the codes instead, and tests/formats/test_phrases.py fails if one is reworded.
