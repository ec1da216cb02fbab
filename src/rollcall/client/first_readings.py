"""Waits for agents that are reading their machines for the first time. For a large OVN that takes minutes."""

import time
from collections.abc import Callable

from rollcall.client import Client

POLL_S = 1.0
STALLED_S = 45.0  # OVN's agent at Larkspur's size has said nothing new for 24 s.
LONGEST_S = 600.0


def wait(client: Client, say: Callable[[str], None], is_held_up: Callable[[], bool] = bool) -> None:
    """Returns once no host that answers lacks a reading, or those that do have stopped making progress.

    None is expected while `is_held_up` says that other work keeps their machines busy."""
    began = changed_at = time.monotonic()
    seen: set[tuple[str, str]] = set()
    while unread := {(each.host, each.detail) for each in client.hosts() if each.status in ("blind", "connected")}:
        now = time.monotonic()
        if not seen:
            say(f"Waiting for hosts that have yet to read their machines: {len(unread):,}, such as {min(unread)[0]}.")
        if unread != seen or is_held_up():
            seen, changed_at = unread, now
        if now > min(changed_at + STALLED_S, began + LONGEST_S):
            return
        time.sleep(POLL_S)
