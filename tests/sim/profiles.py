"""How large a seed is, and what it may draw."""

from dataclasses import dataclass, field, replace

# What a seed may draw besides faults, and how often it does. Each is named in journal/simulation.md.
KINDS = {
    "uncabled": 0.3,
    "unlisted": 0.3,
    "moved": 0.3,
    "moved-switch": 0.3,
    "stretched": 0.2,
    "recreated": 0.2,
    "overlapping": 0.25,
    "pools": 0.3,
    "ids": 0.6,
    "vanishing": 0.4,
    "early": 0.3,
    "traces": 0.3,
    "round-trip": 0.4,
    "copies": 0.3,
    "remade": 0.3,
    "unbinding": 0.2,
    "writing-off": 0.3,
    "own-ids": 0.3,
    "misused-ids": 0.3,
}

# For the fourth rule's corners. Two VMs meet all that can mislead a count of flights, and the store is mostly healthy,
# so that it has to answer while they are in the air.
CORNERS = dict.fromkeys(KINDS, 0.05) | {
    "ids": 0.25,
    "vanishing": 0.6,
    "early": 0.3,
    "traces": 0.3,
    "round-trip": 0.3,
    "copies": 0.5,
    "remade": 0.3,
    "unbinding": 0.2,
    "writing-off": 0.15,
    "twins": 0.5,
    "stopped": 0.5,
    "volumes": 0.7,
    "mute-witness": 0.4,
    "narrow": 0.3,
    "doubled": 0.4,
    "evacuated": 0.5,
}
# For restores. Few kinds blur what a machine knows, so that most of what goes wrong comes of a lost history.
RESTORES = {
    "ids": 0.7,
    "aborted": 0.5,
    "libvirt": 0.2,
    "pools": 0.2,
    "round-trip": 0.2,
    "vanishing": 0.1,
    "traces": 0.2,
    "unbinding": 0.15,
}
ABORTS = KINDS | {"aborted": 1, "libvirt": 0.3}
# For the rules of a first rebuild: most kinds at once, and faults only on hosts.
DENSE = dict.fromkeys(KINDS, 0.6) | {"unlisted": 0.4, "moved": 0.4, "misused-ids": 0.9, "vanishing": 0.2, "remade": 0.2}
BESIDE_RESTORES = ("cut_agents", "slow", "kill_agent", "lose_events", "actuator", "pause", "kill_gateway", "kill_store")
BESIDE_MEMBERS = ("black_out", "isolate", "pause", "garble", "full_disk", "kill_store", "kill_gateway", "kill_agent")
ON_HOSTS = ("cut_agents", "slow", "kill_agent", "lose_events", "blind", "clone", "pause", "copy_disks")


@dataclass(frozen=True)
class Profile:
    seconds: float  # Of faults.
    faults: int
    outage_s: float  # The longest that one lasts.
    requests: int
    changes: int
    decisions: int
    hypervisors: tuple[int, ...]
    replicas: tuple[int, ...]
    vms: int
    thorough: bool
    losses: int = 0  # Hypervisors that are destroyed and retired, among slow migrations.
    kinds: dict[str, float] = field(default_factory=KINDS.copy)
    only: tuple[str, ...] = ()  # The faults to draw from, if not all.
    gap_s: float = 0  # How much longer a cold migration may take.
    story: str = "faults"  # Or restores, returns, members, standby, or one of those in `stalls`.
    episodes: int = 0  # Of restores.
    late: float = 0  # Among restores, this share of a script's creating orders lands late,
    printed: float = 0  # and this share of the scripts prints `queued`.


PROFILES = {
    "tiny": Profile(0.4, 3, 0.3, 1, 2, 1, (3,), (3,), 3, thorough=False),
    "short": Profile(1.2, 5, 0.8, 3, 4, 1, (3,), (3,) * 9 + (5,), 3, thorough=False),
    "medium": Profile(6, 12, 5, 10, 12, 4, (3, 4), (3, 3, 5), 5, thorough=True),
    "long": Profile(30, 30, 12, 25, 40, 12, (3, 5, 7), (3, 5), 8, thorough=True),
    "losses": Profile(8, 4, 5, 3, 60, 1, (4, 5), (3,), 6, thorough=True, losses=2, gap_s=5),
    "close": Profile(6, 8, 3, 10, 40, 2, (4, 5), (3,), 6, thorough=True),
    "corners": Profile(
        6, 3, 4, 2, 16, 1, (4, 5), (3,), 2, thorough=True, losses=2, kinds=CORNERS, only=ON_HOSTS, gap_s=4
    ),
    "restores": Profile(
        0,
        0,
        2,
        0,
        0,
        0,
        (3, 4),
        (3,),
        4,
        thorough=True,
        kinds=RESTORES,
        only=BESIDE_RESTORES,
        gap_s=12,
        story="restores",
        episodes=2,
    ),
    "aborts": Profile(6, 5, 3, 4, 30, 1, (3, 4), (3,), 4, thorough=True, kinds=ABORTS, only=ON_HOSTS, gap_s=2),
    "dense": Profile(
        3, 6, 3, 14, 8, 3, (3, 4), (3,), 5, thorough=True, kinds=DENSE, only=("cut_agents", "slow", "kill_agent")
    ),
    "members": Profile(10, 14, 3, 12, 8, 2, (3,), (3, 3, 5), 3, thorough=True, only=BESIDE_MEMBERS, story="members"),
    "standby": Profile(4, 6, 3, 10, 6, 2, (3, 4), (3,), 5, thorough=True, story="standby"),
    "interruptions": Profile(0, 0, 2, 0, 0, 0, (3,), (3,), 2, thorough=False, kinds={}, story="interruptions"),
    "returns": Profile(0, 0, 2, 0, 0, 0, (3, 4), (3,), 0, thorough=False, kinds={}, story="returns"),
    "stalls": Profile(0, 0, 2, 0, 0, 0, (3, 4), (3,), 5, thorough=False, kinds={}, story="stalls"),
    "delays": Profile(0, 0, 2, 0, 0, 0, (3, 4), (3,), 5, thorough=False, kinds={}, story="delays"),
    "hiccups": Profile(0, 0, 2, 0, 0, 0, (3, 4), (3,), 5, thorough=False, kinds={}, story="hiccups"),
}
PROFILES["bookings"] = replace(PROFILES["restores"], story="bookings", gap_s=3)
PROFILES["queued"] = replace(PROFILES["restores"], printed=1)
PROFILES["late"] = replace(PROFILES["restores"], late=0.4, printed=0.4, gap_s=2)
