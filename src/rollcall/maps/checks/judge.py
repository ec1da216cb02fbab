"""Asks the application itself what it would do with the repaired database."""

import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import msgspec

from rollcall.database.session import Scratch
from rollcall.maps import ranges
from rollcall.maps.cloud import Evidence
from rollcall.maps.mapfile import Map
from rollcall.maps.repair import Repair
from rollcall.model.addresses import canonical_ip
from rollcall.model.errors import BadInput

LONGEST_S = 1800


class _Intent(msgspec.Struct, forbid_unknown_fields=True):
    """An address that the application would give out, or a VM or volume that it would act on."""

    ip: str = ""
    subnet: str | int = ""
    vm: str | int = ""
    volume: str | int = ""


def check(map: Map, judge: Path, scratch: Scratch, evidence: Evidence, done: Repair) -> int:
    """Returns how many intents the judge has named, none of which does harm."""
    try:
        ran = subprocess.run(
            [judge.absolute()],
            env=os.environ | scratch.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            timeout=LONGEST_S,
        )
        if ran.returncode:
            said = (ran.stderr or ran.stdout).decode(errors="replace").splitlines()[-5:]
            raise map.wrong(
                "its `repair` sections", f"{judge} ends with {ran.returncode} on the repaired database", said
            )
        intents = msgspec.json.Decoder(_Intent).decode_lines(ran.stdout)
    except (OSError, subprocess.TimeoutExpired, msgspec.DecodeError) as error:
        raise BadInput(f"the judge {judge} gave no answer that can be used: {error}") from error
    for table, column in (("vms", "vm"), ("volumes", "volume")):
        locked = done.locks(table)
        ids = (str(getattr(intent, column)) for intent in intents)
        if acted := [f"{column} {id} is locked, because {locked[id]}" for id in ids if id in locked]:
            raise map.wrong(map.steps_with(f"rc_{table}"), "the application would act on what is locked", acted)
    if harmful := list(_addresses(intents, evidence, done)):
        steps = map.steps_with(harmful[0][0])
        raise map.wrong(steps, "the application would give out what it must not", [line for _, line in harmful])
    return len(intents)


def _addresses(intents: list[_Intent], evidence: Evidence, done: Repair) -> Iterator[tuple[str, str]]:
    """Yields each harmful one, with the staged table that was to prevent it."""
    subnets, before = done.repaired.rows["subnets"], {new: old for old, new in done.ids["subnet"].items()}
    for intent in (each for each in intents if each.ip):
        at = ranges.number(ip := canonical_ip(intent.ip.partition("/")[0]))
        holding = (id for id, row in subnets.items() if ranges.holds([ranges.usable(row["cidr"])], at))
        ids = [str(intent.subnet)] if intent.subnet != "" else list(holding)
        if len(ids) != 1 or ids[0] not in subnets:
            raise BadInput(f"the judge must name the `subnet` of {ip}, as `read subnets` does")
        id = before.get(ids[0], ids[0])
        if any(holder.state != "absent" for holder in evidence.ips.get((id, ip), ())):
            yield "rc_ips", f"{ip} of subnet {ids[0]} is in use or reserved"
        elif ranges.holds(done.plan.not_free.get(id, []), at):
            yield "rc_withheld", f"{ip} of subnet {ids[0]} is not proven free"
