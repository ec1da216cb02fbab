"""How large each preset is, and the options of an event script."""

import math
from dataclasses import dataclass, fields, replace

PLAIN = "libvirt"  # Its hypervisors report as plain libvirt does.
PRESETS = {"small": 200, "larkspur": 4000, PLAIN: 200}  # Hypervisors. Every other count is in proportion.
MAX_SCALE = 25
RACK_SIZE = 40


@dataclass(frozen=True)
class Size:
    hypervisors: int
    racks: int
    vms: int
    ports: int
    addresses: int
    reservations: int  # The part of `addresses` that registrars reserve and no port claims.
    volumes: int
    differing: int  # VMs that the backup gets wrong.
    changing: int  # VMs that change during the scan.

    @staticmethod
    def of(preset: str, scale: float) -> "Size":
        if preset not in PRESETS:
            raise ValueError(f"{preset!r} is not a preset. Choose from {', '.join(PRESETS)}.")
        if not 0 < scale <= MAX_SCALE:
            raise ValueError(f"The scale must be above 0 and at most {MAX_SCALE}.")
        count = max(20, round(PRESETS[preset] * scale))
        return Size(
            hypervisors=count,
            racks=max(4, math.ceil(count / RACK_SIZE)),
            vms=count * 30,
            ports=count * 75,
            addresses=count * 500,
            reservations=count * 50,
            volumes=count * 45 // 2,
            differing=count * 9 // 2,
            changing=max(12, count * 3 // 20),
        )


@dataclass(frozen=True)
class Options:
    """The `key=value` pairs after a script's name. A rate of None, or a length of 0, means the script's own."""

    replicas: int = 3
    seconds: int = 0
    provisions: int | None = None
    reads: int | None = None
    kill: int = 0
    kill_ms: int = 0

    def rates(self, *, provisions: int, reads: int) -> tuple[int, int]:
        """Returns the provisions and the reads a second, given the script's own."""
        return (
            provisions if self.provisions is None else self.provisions,
            reads if self.reads is None else self.reads,
        )

    @staticmethod
    def parse(text: str) -> "Options":
        options, names = Options(), [field.name for field in fields(Options)]
        for pair in filter(None, text.split(",")):
            name, _, value = pair.partition("=")
            if name not in names or not value.isdecimal():
                raise ValueError(f"{pair!r} is not NAME=NUMBER with a name from {', '.join(names)}.")
            options = replace(options, **{name: int(value)})
        return options
