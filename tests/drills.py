"""What the tests that run `rollcall drill` share."""

import re

AFTER_THE_REBUILD_S = 2  # A small estate settles in a fraction of that, unless the machine is busy.


def once_settled(events, seconds=0):
    """Adds a `wait` to events that leave the rebuild alone, and so are meant for a settled store.

    Those that strike sooner, or that hinder the rebuild with more than a dark rack, keep their times.
    """
    events = list(events)
    first = min((event["at"] for event in events if event["at"] > 0), default=0)
    before = [event for event in events if event["at"] == 0]
    if first < AFTER_THE_REBUILD_S or any(event.get("fault") not in ("cut", "zombie") for event in before):
        return events
    return [*events, {"at": first, "wait": "settled", "seconds": seconds}]  # Last, so that the others keep their lines.


def failure(output):
    """A failed drill's output, beginning with what was violated."""
    violated = re.findall(r"^ *VIOLATED .*\n(?: {6,}.*\n)*", output, re.MULTILINE)
    return "".join(violated) + output[-3000:]
