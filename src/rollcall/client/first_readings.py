"""Waits for agents that are reading their machines for the first time. For a large OVN that takes minutes."""

import time
from collections.abc import Callable, Collection

from rollcall.client import Client

POLL_S = 1.0
STALLED_S = 45.0  # OVN's agent at Larkspur's size has said nothing new for 24 s.
LONGEST_S = 600.0


def unread_hosts(client: Client) -> dict[str, str]:
    """Returns the hosts that answer and lack a reading, each with what it says of that."""
    return {each.host: each.detail for each in client.hosts() if each.status in ("blind", "connected")}


def wait(
    client: Client, say: Callable[[str], None], is_held_up: Callable[[], bool] = bool, but: Collection[str] = ()
) -> None:
    """Returns once no host that answers lacks a reading, `but` those, or they all have stopped making progress.

    None is expected while `is_held_up` says that other work keeps their machines busy."""
    began = changed_at = time.monotonic()
    seen: dict[str, str] = {}
    while (unread := unread_hosts(client)).keys() - but:
        now = time.monotonic()
        if not seen:
            say(f"Waiting for hosts that have yet to read their machines: {len(unread):,}, such as {min(unread)}.")
        if unread != seen or is_held_up():
            seen, changed_at = unread, now
        if now > min(changed_at + STALLED_S, began + LONGEST_S):
            return
        time.sleep(POLL_S)
