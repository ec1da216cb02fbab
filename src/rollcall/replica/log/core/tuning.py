"""Times, in seconds, and sizes. Safety depends on none of them."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Tuning:
    heartbeat: float = 0.1
    # Long enough for a saturated machine. A killed leader is noticed sooner, by its connection's reset.
    silence: float = 1.5
    retry: float = 0.15  # Between attempts at an election.
    settle: float = 0.2  # After a restart, to hear who else is there before a cold start.
    resume_after: float = 0.3  # Likewise, before a replica resumes without a quorum to readmit it.
    longest_tick: float = 0.1  # A longer gap means that this process was stalled, which is not its peers' silence.
    hung: float = 5.0  # A disk that finishes nothing for this long is hung, and so is a link that delivers no entry,
    least_bytes_per_s: int = 1 << 20  # once those on their way have had time at this rate.
    slow_store: float = 1.5  # One this far behind most others loses its gateways, and after as long again its lead.
    store_hung: float = 3.0  # If most stores are this far behind another, that one sets the pace.
    override_lasts: float = 60.0
    dead_after: float = 10.0  # A voter whose log has not worked for this long gives its vote to a spare.
    steady_for: float = 30.0  # A spare must have worked this long to take a working voter's. Each lapse doubles it.
    slower: float = 3.0  # A link counts as slow only if most others carry this many times as much.
    slow: float = 1.0  # A leader is slow while its link keeps it this far behind the others, a follower twice as far,
    slow_disk: float = 3.0  # or its disk this far.
    far: float = 0.6  # A leader is slow too while a majority takes this long to answer it, but not most others.
    slow_lasts: float = 30.0  # For this long afterwards it leaves leading to the others.
    patience: float = 0.3  # For a majority to say that it holds a payload.
    quiet: float = 0.5  # For a word from a replica that owes one.
    pull_for: float = 0.1  # Ask of a slow replica at once only what it sends in this time, beyond the round trip.
    spared_for: float = 0.6  # How long to wait for another to pass on the payload of a crowded proposer.
    kept_for: float = 5.0  # A payload stays in memory this long after it is written,
    known_for: float = 60.0  # and this long if it never is.

    batch_bytes: int = 1 << 20
    read_bytes: int = 8 << 20  # Read from the disk at once. Each read may wait for a sync.
    payload_bytes: int = 16 << 10  # A proposal this large goes around the leader.
    pull_bytes: int = 8 << 20  # The most that is asked of one replica, and not yet here.
    pool_bytes: int = 256 << 20  # Payloads fetched before the log needs them.
    kept_bytes: int = 96 << 20  # Payloads that are written already,
    spare_bytes: int = 16 << 20  # or only so many, of those that every replica holds and this one's store has applied.
    known_payloads: int = 50_000
    ordering_bytes: int = 8 << 20  # Not yet committed. Beyond it, payloads wait, so that small entries need not.
    window_bytes: int = 16 << 20  # Sent to a follower but not yet received there.
    unsynced_bytes: int = 256 << 20  # Sent to a follower but not yet synced there.
    store_window_bytes: int = 32 << 20  # Sent to the store but not yet applied.
    pace_bytes: int = 8 << 20  # Released but not yet applied, while a store makes no offer. Quick ones get more.
    unasked_bytes: int = 64 << 10  # Of those, so many need not wait until the stores say that they are ready.
    told_bytes: int = 128 << 10  # A follower tells the leader at once when its store has applied this much more.
    backlog_bytes: int = 256 << 20  # Not yet committed or synced. Beyond it, only urgent proposals are taken.
    cache_bytes: int = 96 << 20  # Synced entries that a follower or the store has yet to be sent.
    idle_cache_bytes: int = 4 << 20
    trailing_bytes: int = 16 << 20  # Kept behind a snapshot, so that a slight lag needs no transfer.
    catch_up_bytes: int = 512 << 20  # The most kept behind a snapshot for a follower that is catching up.
    segment_bytes: int = 32 << 20
