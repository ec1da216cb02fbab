"""After the signing key is replaced, machines that have only the new one must still learn what the old one signed."""

from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rollcall.client import Client, calls
from rollcall.model.errors import RollcallError, Unavailable
from rollcall.model.signed import Signed, Succession, lasting_kind


def signed_anew(client: Client, key: Ed25519PrivateKey, own: Iterable[Signed] = ()) -> list[Signed]:
    """The old key may have leaked, so its signature proves nothing. A majority of the replicas must list a document."""

    def listed_by(server: str) -> set[Signed] | None:
        with suppress(RollcallError):
            return {each for call in (calls.REVOCATIONS, calls.DIRECTORY) for each in client.call_once(server, call)}
        return None

    with ThreadPoolExecutor(len(servers := client.config.servers)) as threads:
        lists = [found for found in threads.map(listed_by, servers) if found is not None]
    votes = Counter(payload for found in lists for payload in {each.payload for each in found if lasting_kind(each)})
    for each in own:  # The root's word on this very key needs no votes.
        if lasting_kind(each) is Succession and each.signature == key.sign(each.payload):
            votes[each.payload] = len(servers)
    due = [new for payload in sorted(votes) if (new := Signed(payload, key.sign(payload))) not in set().union(*lists)]
    silent, half = len(servers) - len(lists), len(servers) // 2
    if any(len(lists) <= half or votes[each.payload] <= half < votes[each.payload] + silent for each in due):
        message = "more replicas must answer, so that what an earlier key signed can be signed anew"
        raise Unavailable(message, code="no-quorum", next_step="See `rollcall doctor`, and run it again.")
    return [each for each in due if votes[each.payload] > half]
