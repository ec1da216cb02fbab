# `::ffff:10.0.0.10` and `10.0.0.10` were two addresses, and `::/64` passed for a range

**Found by** an independent tester (a model), part: field.

**How it showed.** A site's script printed a VM's address in the mapped form, and the plain form was given to a second VM. In a dump, a subnet
that awaited prefix delegation, which neutron stores as `::/64`, became its network's main range. New VMs got addresses that cannot work.

**Cause.** `canonical_ip` kept the mapped form. `main_cidr` took the lowest range, and nothing is lower than the placeholder.

**Fix.** A mapped address is spelled as IPv4, wherever it enters. The converter of released stores respells stored rows: otherwise an agent could not
take such a row back, since the gateway refuses a row that is not canonical. The released rules shared `canonical_ip` with today's, so they now have
their own copy of the old one. A range that begins at the unspecified address is the main one only if there is no other.

**Test.** `tests/ledger/test_one_address.py`, and for the converter `tests/formats/test_spellings_and_words.py`.

**Cost.** None. The agent's `exec` source respells, so no script needs a change.
