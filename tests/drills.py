"""What the tests that run `rollcall drill` share."""

import re

AFTER_THE_REBUILD_S = 2  # A small estate settles in a fraction of that, unless the machine is busy.
QUICK_COMMANDS = {"abandon", "attest", "match", "queue", "readmit", "release", "retire", "roster", "subnet", "volume"}


def _with_awaited(event, events):
    """A quick command that is given a second to itself, on a healthy store, is meant to end before the next event."""
    if not QUICK_COMMANDS.intersection(event.get("operator", ())[:1]):
        return event
    is_raced = any(0 < other["at"] - event["at"] < 1 for other in events)
    is_hindered = any(
        other.get("fault", "").endswith(("_replica", "slow")) for other in events if other["at"] <= event["at"]
    )
    return event if is_raced or is_hindered else event | {"awaited": True}


def by_cause(events, settled_for_s=0):
    """Spells out the order that the events' times only suggest."""
    events = list(events)
    return _once_settled([_with_awaited(event, events) for event in events], settled_for_s)


def _once_settled(events, seconds):
    """Adds a `wait` to events that leave the rebuild alone, and so are meant for a settled store.

    Those that strike sooner, or that hinder the rebuild with more than a dark rack, keep their times.
    """
    first = min((event["at"] for event in events if event["at"] > 0), default=0)
    before = [event for event in events if event["at"] == 0]
    if first < AFTER_THE_REBUILD_S or any(event.get("fault") not in ("cut", "zombie") for event in before):
        return events
    return [*events, {"at": first, "wait": "settled", "seconds": seconds}]  # Last, so that the others keep their lines.


def failure(output):
    """A failed drill's output, beginning with what was violated."""
    violated = re.findall(r"^ *VIOLATED .*\n(?: {6,}.*\n)*", output, re.MULTILINE)
    return "".join(violated) + output[-3000:]
