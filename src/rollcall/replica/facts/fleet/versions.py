"""Hosts whose agents run, and which a gateway turns away because they are of another release."""

import re

from rollcall.replica.facts.state import State

LASTS_S = 150  # Such an agent dials again within a minute.
_RELEASES = {4: "0.5.0", 7: "0.6.0"}  # By the version of an agent's link.
_REASON = re.compile(r"the peer speaks wire version (\d+), not (\d+)")  # As `Link` says it.


def note(state: State, host: str, reason: str) -> None:
    if found := _REASON.match(reason):
        theirs, ours = map(int, found.groups())
        release = "a newer release" if theirs > ours else _RELEASES.get(theirs, "an older release")
        state.fleet.other_versions[host] = f"{release} (wire version {theirs}, not {ours})", state.at


def of_turned_away(state: State, host: str) -> str:
    """Returns the version of its agent, if that has been turned away for it lately."""
    version, at = state.fleet.other_versions.get(host, ("", 0))
    return version if abs(state.at - at) < LASTS_S else ""


def turned_away(state: State) -> list[str]:
    return [host for host in state.fleet.other_versions if of_turned_away(state, host)]
