"""Tells histories apart by the cold starts that they went through. See journal/rejoin-and-cold-start.md.

Restored copies of `data` go on from their own low terms, so a disk of the history that they replace may have the later
stamp. But every restore is followed by a cold start, in which every voter takes part, and that disk lacks it.
"""

from rollcall.replica.log.core.configuration import Configuration
from rollcall.replica.log.core.messages import Lineage


def outvotes(configuration: Configuration, logs: dict[int, Lineage], winner: Lineage, loser: Lineage) -> bool:
    """Whether the loser lacks the last of the winner's cold starts that a majority has."""
    for stamp in reversed(winner.cold_starts):
        if stamp in loser.cold_starts:
            return False
        if configuration.is_majority([number for number, log in logs.items() if stamp in log.cold_starts]):
            return True
    return False


def would_undo(configuration: Configuration, logs: dict[int, Lineage], winner: Lineage, loser: Lineage) -> bool:
    """Whether the winner lacks the loser's last cold start, and no majority has gone on without that."""
    if not loser.cold_starts or (stamp := loser.cold_starts[-1]) in winner.cold_starts:
        return False
    past = [number for number, log in logs.items() if log.last[0] > stamp and stamp not in log.cold_starts]
    return not (configuration.is_majority(past) or outvotes(configuration, logs, winner, loser))
