"""Input that is well formed and makes no sense: what a broken agent or a careless operator could send."""

from array import array

from rollcall.model import blocks, requests
from rollcall.model.protocol import agent
from rollcall.model.signed import Approval, Generation, sign
from rollcall.model.tables import COLUMNS, POWERS
from tests.ledger.desk import KEY

HOSTS = ["hv0", "hv1", "hv2", "sw", "st"]
NAMES = ["a", "b", "c", "*", " ", 'é\n,"', "hv0"]
COUNTS = ["", "0", "1", "64", "999999999999"]
ADDRESSES = ["10.0.0.0", "10.0.0.1", "10.0.0.2", "10.0.0.255", "255.255.255.255", "::", "fd00::1", "::ffff:10.0.0.1"]
RANGES = ["10.0.0.0/24", "10.0.0.0/31", "10.0.0.1/32", "0.0.0.0/0", "::/0", "fd00::/64", "fd00::1/128", "fe80::%x/64"]
NUMBERS = [0, 1, 2, -1, 2**62, 2**63 - 1, 2**64 - 1, -(2**63)]
ATTRIBUTES = [
    *[
        "",
        "",
        "",
        "\x1e",
        "\x1f",
        "\x1f\x1e\x1f",
        "state\x1flive",
        "host\x1fhv1",
        "a\x1f1\x1ea\x1f2",
        "gateway_ip\x1fx",
    ],
    *["witness\x1ftrue", "shareable\x1ftrue", "exports\x1fopen-only", "unseen\x1fmultiattach name nonsense host"],
]
VALUES = {
    "kind": ["", "hypervisor", "hypervisor", "switch", "storage"],
    "rack": ["", "r1", "r1", "r2", "r 3"],
    "racks": ["", "", "r1", "r1 r2", "nowhere"],
    "power": ["", *POWERS],
    "cidr": RANGES,
    "ip": ADDRESSES,
    **dict.fromkeys(("vcpus", "ram_mb", "size_gb"), COUNTS),
    **dict.fromkeys(("shared", "multiattach"), ("true", "false")),
    **dict.fromkeys(("registrar", "client", "peer"), ("", "", "stranger", *HOSTS)),
}


def row(random, table, host, junk=0.01):
    """With the chance `junk`, a field gets a value that belongs in some other column."""

    def value(column):
        if random.random() < junk:
            return random.choice(["", "-1", "1e9", "9" * 30, "²", *NAMES, *RANGES])
        return host if column == "host" else random.choice(VALUES.get(column, NAMES))

    return (*map(value, COLUMNS[table]), random.choice(ATTRIBUTES))


def tables(random, host, junk=0.002):
    """Any tables, with repeated rows. A large one takes the ledger's bulk path."""
    sizes = {table: random.choice([0, 1, 1, 2, 3, 6]) for table in COLUMNS if random.random() < 0.4}
    made = {table: [row(random, table, host, junk) for _ in range(size)] for table, size in sizes.items()}
    if random.random() < 0.05:
        table = random.choice(list(COLUMNS))
        made[table] = [row(random, table, host, 0) for _ in range(140)]
    return {table: rows + rows[: random.randrange(2)] for table, rows in made.items()}


def block(random, rows):
    """Unlike `blocks.build`, it keeps empty tables, and may repeat strings or hold unused ones."""
    pool, codes = ["unused"] * random.randrange(2), {}
    for table, listed in rows.items():
        codes[table] = array("I")
        for text in (text for each in listed for text in each):
            if text not in pool or random.random() < 0.1:
                pool.append(text)
                codes[table].append(len(pool) - 1)
            else:
                codes[table].append(pool.index(text))
    text = "".join(f"{each}\0" for each in pool).encode()
    return blocks.pack(blocks.Block(text, {table: each.tobytes() for table, each in codes.items()}))


def report(random, source, held, called):
    """Mostly in sequence, so that it is saved. `held` is what the ledger has from this source."""

    def part(make):
        return [block(random, make()) for _ in range(random.choice([0, 0, 1, 1, 2]))]

    def new():
        return tables(random, source.host)

    def old():
        kept = {table: [each for each in rows if random.random() < 0.5] for table, rows in held.items()}
        return kept if random.random() < 0.8 else new()

    whys = ["", "migrated", "deleted", "detached"]
    orders = [task.order.id for task in source.tasks] + ["unknown"]
    return agent.Report(
        source.session,
        source.sequence + random.choice([1] * 30 + [0, 2]),
        source.digest if random.random() < 0.98 else b"other",
        random.randbytes(random.choice([0, 16])),
        random.choice([0, called, called]),
        part(new) + [order_rows for task in source.tasks for order_rows in part(lambda task=task: task.order.rows)],
        part(old),
        [
            agent.Departure(random.choice(whys), part(old), destination=random.choice(["", *HOSTS]))
            for _ in range(random.choice([0, 0, 1, 2]))
        ],
        [agent.Outcome(random.choice(orders), random.random() < 0.7, "why") for _ in range(random.randrange(3))],
        [agent.Rejection(float("nan"), "", random.choice(NUMBERS), "", "", "", random.choice(NUMBERS))],
        obeys=random.random() < 0.95,
        legacy=random.choice([[]] * 9 + [[""]]),
        holding=holding(random),
    )


def holding(random):
    def holds(ids):
        return [
            agent.Hold(random.choice(["vms", "ports"]), random.choice(NAMES), random.choice(ids), random.randrange(3))
            for _ in range(random.choice([0, 0, 1, 4]))
        ]

    return agent.Holding(random.choice([0, 0, 5]), random.random() < 0.05, holds(["", "", "m"]), holds(["m"]))


def some(random, choices):
    return random.choices(choices, k=random.choice([0, 1, 1, 2]))


def provision(random, era):
    def maybe(choices):
        return random.choice(choices) if random.random() < 0.3 else ""

    return requests.Provision(
        request=f"{era}-{random.randrange(40)}",
        vm=random.choice([*NAMES, *map(str, range(20))]),
        vcpus=random.choice([1, 1, 1, 10**12 - 1]),
        ram_mb=1,
        subnet=random.choice([*"ababab", *NAMES]),
        ip=maybe(ADDRESSES),
        host=maybe(HOSTS),
        volume=maybe(NAMES),
    )


def generation(random, state):
    number = random.choice([state.epoch.generation, state.epoch.highest_generation + 1, 0, -1, 2**63, 2**64, 10**30])
    return sign(Generation(number, random.choice([state.store] * 5 + [""]), random.choice([0.0, -1e308])), KEY)


def approvals(random, state):
    plan, first = random.choice(NAMES), random.choice([0, 0, -1, 10**30])
    sources = random.choices(list(state.fleet.sources.values()), k=random.randrange(3)) if state.fleet.sources else []
    terms = "delete", "", {"?": [("x",)]}, state.epoch.generation, 0
    return [
        sign(Approval(plan, step, each.host, each.boot, *terms, steps=len(sources)), KEY)
        for step, each in enumerate(sources, first)
    ]


def act(random, state):
    hosts = {"hosts": some(random, [*HOSTS, "stranger"]), "racks": some(random, ["r1", "r2", "nowhere"])}
    roster = [dict(zip(COLUMNS["hosts"], row(random, "hosts", h, 0.05), strict=False)) for h in some(random, HOSTS)]
    subnet, ranges = random.choice(NAMES), [*RANGES, "nonsense"]
    return random.choice(
        [
            requests.Attest(**hosts),
            requests.Readmit(**hosts),
            requests.Retire(**hosts),
            requests.Retire(hosts=[random.choice(HOSTS)]),
            requests.Roster(hosts=roster),
            requests.Seal(subnets=some(random, NAMES)),
            requests.Release(subnet=random.choice(["", subnet]), ips=some(random, [*ADDRESSES, "nonsense"])),
            requests.AddSubnet(subnet=subnet, network="a", cidr=random.choice(ranges), racks=hosts["racks"]),
            requests.Epoch(generation=generation(random, state)),
            requests.Revoke(serials=some(random, ["0", ":", "serial-hv2"])),
            requests.Abandon(vm=random.choice(NAMES)),
            requests.RollCall(),
            requests.Apply(approvals=approvals(random, state)),
        ]
    )
