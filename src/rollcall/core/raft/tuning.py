"""Times, in seconds, and sizes. Safety depends on none of them."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Tuning:
    heartbeat: float = 0.1
    # Long enough for a saturated machine. A killed leader is noticed sooner, by its connection's reset.
    silence: float = 1.5
    retry: float = 0.15  # Between attempts at an election.
    settle: float = 0.2  # After a restart, to hear who else is there before a cold start.
    longest_tick: float = 0.1  # A longer gap means that this process was stalled, which is not its peers' silence.
    hung: float = 5.0  # A leader gives way if its disk finishes nothing for this long, while others' commit entries.
    store_hung: float = 10.0  # Likewise if its store applies nothing, while another's proposes entries.
    override_lasts: float = 60.0

    batch_bytes: int = 1 << 20
    window_bytes: int = 16 << 20  # Sent to a follower but not yet synced there.
    store_window_bytes: int = 32 << 20  # Sent to the store but not yet applied.
    backlog_bytes: int = 256 << 20  # Not yet committed or synced. Beyond it, only urgent proposals are taken.
    cache_bytes: int = 96 << 20  # Synced entries that a follower or the store has yet to be sent.
    idle_cache_bytes: int = 4 << 20
    trailing_bytes: int = 16 << 20  # Kept behind a snapshot, so that a slight lag needs no transfer.
    catch_up_bytes: int = 512 << 20  # The most kept behind a snapshot for a follower that is catching up.
    segment_bytes: int = 32 << 20
