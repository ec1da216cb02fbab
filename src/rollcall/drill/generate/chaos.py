"""Random faults that stay within what the store promises to survive."""

from rollcall.drill.generate.stage import Stage

DISKS = ("keep", "old", "empty")
REJOIN_S = 4  # How long a restarted replica is left alone, so that two lost disks never count as one fault.
COMMAND_S, SWAP_S = 8, 15  # For an operator's commands, and for a spare to take a dead replica's vote.
CALM_S = 14  # Longer than answers may lag, so that for a while the store has no excuse.


def replica_faults(stage: Stage, replicas: int, start: float, end: float) -> None:
    """One episode at a time. Each ends with every replica running, and spoils one disk at most."""
    random, at = stage.random, start
    while at < end:
        seconds = round(random.uniform(0.5, 5), 2)
        episode = random.choice(("kill", "kill", "kill", "pause", "cut", "gateway", "pair", "all"))
        who = random.choice(("leader", "leader", "follower"))
        if episode == "kill":
            stage.emit(at, fault="kill_replica", replica=who)
            stage.emit(at + seconds, fault="start_replica", disk=random.choice(DISKS))
        elif episode in ("pause", "cut"):
            stage.emit(at, fault=f"{episode}_replica", replica=who, seconds=seconds)
        elif episode == "gateway":
            stage.emit(at, fault="kill_gateway", replica=random.randrange(replicas))
            stage.emit(at, fault="pause_gateway", replica=random.randrange(replicas), seconds=seconds)
        else:
            # With three replicas, a pair is the case that loses a write in plain Raft: one is down, and the other
            # comes back having forgotten what it acknowledged.
            victims = random.sample(range(replicas), 2 if episode == "pair" else replicas)
            for replica in victims:
                stage.emit(at, fault="kill_replica", replica=replica)
            disk = random.choice(DISKS)
            if disk == "empty" and len(victims) == replicas == 3:
                disk = "old"  # A cold start needs three disks of three, so an empty one would wait for an operator.
            stage.emit(at + seconds / 3, fault="start_replica", replica=victims[0], disk=disk)
            for replica in victims[1:]:
                stage.emit(at + seconds, fault="start_replica", replica=replica, disk="keep")
        at += seconds + random.choice((REJOIN_S, REJOIN_S, CALM_S)) + random.uniform(0, 2)


def changes_of_members(stage: Stage, replicas: int, at: float) -> float:
    """Each kind of episode once, in any order, and each spoils one disk at most. Returns when the last has ended."""
    random = stage.random

    def then(seconds: float, **event: object) -> None:
        nonlocal at
        stage.emit(at, **event)
        at += seconds + random.uniform(0, 1)

    then(COMMAND_S, fault="add_spare_replica")
    for episode in random.sample(("lose", "move", "grow", "restore"), 4):
        who, disk = random.choice(("leader", "follower")), random.choice(("old", "empty"))
        if episode == "lose":  # One is dead, and then the others lose power.
            then(SWAP_S, fault="kill_replica", replica=who)
            then(0.5, fault="kill_replica", replica="all")
            for _ in range(replicas):
                stage.emit(at, fault="start_replica")
            at += COMMAND_S
        elif episode == "restore":
            then(COMMAND_S, fault="snapshot_replica")
            then(0, fault="kill_replica", replica="all")
            then(2 * COMMAND_S, fault="start_replica", replica="all", disk="snapshot")
            then(CALM_S + REJOIN_S, operator=["epoch", "advance"])
        elif episode == "grow":
            for _ in range(2):
                then(COMMAND_S, fault="add_replica")
            replicas += 2
        else:
            moved = random.randrange(3)
            if random.random() < 0.5:
                then(0, fault="kill_replica", replica=moved)
            then(COMMAND_S + REJOIN_S, fault="replace_replica", replica=moved)
        if episode != "lose":
            then(1, fault="kill_replica", replica=who)
        then(CALM_S, fault="start_replica", disk=disk)
    return at


def stalled_disks(stage: Stage, at: float) -> float:
    """Mostly for longer than a lease and than answers may lag. Returns when the disks are back."""
    random = stage.random
    seconds = round(random.choice((3, 8, 16, 16)) * random.uniform(0.8, 1.2), 2)
    stage.emit(at, fault="stall_replica", replica=random.choice(("leader", "follower", "all")), seconds=seconds)
    return at + seconds


def agent_faults(stage: Stage, start: float, end: float) -> None:
    """Aimed mostly at the two racks where clients contend. A host suffers one fault at a time."""
    random, cloud, at = stage.random, stage.cloud, start
    busy_until: dict[str, float] = {}
    while (at := at + random.expovariate(1 / 2.5)) < end:
        rack = random.choice([*cloud.clean_racks[:2], random.choice(cloud.clean_racks), cloud.troubled_rack])
        members = [*cloud.hypervisors(rack), cloud.switch(rack), cloud.switch(rack) + cloud.size.racks]
        chosen = random.choice((members, members[-2:-1], members[-1:], *(random.sample(members, n) for n in (1, 1, 3))))
        hosts = [name for host in chosen if busy_until.get(name := stage.name(host), 0) < at]
        if not hosts:
            continue
        seconds = round(random.choice((0.5, 2, 5, 14)) * random.uniform(0.8, 1.2), 2)
        busy_until |= dict.fromkeys(hosts, at + seconds + 1)
        kind = random.choice(("kill", "kill", "cut", "blind", "pause", "slow"))
        if kind == "kill":
            stage.emit(at, fault="kill_agent", hosts=hosts)
            stage.emit(at + seconds, fault="start_agent", hosts=hosts, disk=random.choice(DISKS))
        elif kind == "pause":
            stage.emit(at, fault="pause_agent", hosts=hosts, seconds=seconds)
        elif kind == "slow":
            stage.emit(at, fault="slow", hosts=hosts, seconds=round(random.uniform(0.2, 2), 2))
            stage.emit(at + seconds, fault="slow", hosts=hosts, seconds=0)
        else:
            stage.emit(at, fault=kind, hosts=hosts)
            stage.emit(at + seconds, fault="heal" if kind == "cut" else "unblind", hosts=hosts)
