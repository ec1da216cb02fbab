"""What a recovery leaves for people to do once it has ended. No decision rests on it."""

from functools import lru_cache

import msgspec
import zstandard

from rollcall.model.commands import command
from rollcall.model.recovery import Leftover
from rollcall.replica.facts.operator import Noted
from rollcall.replica.queries.queue.items import some
from rollcall.replica.rules import handing_back
from rollcall.replica.rules.world import World

_HOLDS, _MAX_BYTES = "holds.json", 1 << 24
_REPORT = "The repair's report.txt lists"
_MAP = "--map", "MAP", "--dump", "NEW_DUMP"
# By the kind of database: what a host that was left needs, and the commands for that.
_REMEDIES = {
    "map": (
        "A second repair is due, as in docs/own-database.md. "
        "Stop your application, take a new dump, and work through the queue between these two:",
        [
            command("rebuild", "--replace-backup", *_MAP),
            command("export", *_MAP, "--after", "repair", "--out", "repair-2"),
        ],
    ),
    "openstack": ("A second repair is due, as in docs/openstack.md. It begins with:", [command("rebuild")]),
    "tables": (
        "A second hand-back is due. Give it a fresh backup of your database:",
        [command("handback", "--backup", "BACKUP")],
    ),
    "": ("A second repair or hand-back is due. The queue says how:", [command("queue")]),
}


class _Holds(msgspec.Struct):
    """The part of a map's holds.json that is counted."""

    vms: list[msgspec.Raw] = []
    volumes: list[msgspec.Raw] = []
    withheld: dict[str, list[msgspec.Raw]] = {}


def afterwards(world: World, noted: Noted | None) -> list[Leftover]:
    """Returns the hosts that the hand-back leaves, and what the repair holds back. `noted` is of that recovery."""
    if not world.state.epoch.signed:
        return [*_left(world, noted.note.database if noted else ""), *_held_back(world, noted)]
    if not world.state.handback.closed:
        return []
    is_written = world.state.handback.release or (noted and noted.note.step in ("place", "release"))
    return [*_to_be_left(world), *(_held_back(world, noted) if is_written else ())]


def _left(world: World, database: str) -> list[Leftover]:
    left, found = handing_back.left_behind(world), []
    if back := [host for host in left if world.topology.answers(host)]:
        remedy, commands = _REMEDIES[database]
        what = f"Not handed back, and answering: {some(back)}."
        found.append(Leftover(what=what, detail=remedy, commands=commands))
    if silent := [host for host in left if not world.topology.answers(host)]:
        detail = "Keep the store running. Once such a host answers, this names the command that it needs."
        found.append(Leftover(what=f"Not handed back, and still silent: {some(silent)}.", detail=detail))
    return found


def _to_be_left(world: World) -> list[Leftover]:
    back, topology, found = world.state.handback, world.topology, []
    if late := handing_back.latecomers(world, back.release.compared if back.release else 0):
        what = f"Answered only after the database was written: {some(late)}."
        detail = "This hand-back leaves such a host out. It needs a second repair or hand-back afterwards."
        found.append(Leftover(what=what, detail=detail))
    due = topology.hosts.keys() & back.left if back.is_late else topology.hosts
    if silent := sorted(host for host in due if not (topology.answers(host) or host in back.released)):
        detail = "The recovery goes on without such a host. Once it answers, it may need a second repair or hand-back."
        found.append(Leftover(what=f"Silent: {some(silent)}.", detail=detail))
    return found


def _held_back(world: World, noted: Noted | None) -> list[Leftover]:
    if not (noted and noted.repair):
        return []
    if not (counts := _count(noted.repair.get(_HOLDS, b""))):
        return [Leftover(what="The repair may have locked or withheld some things.", detail=f"{_REPORT} any.")]
    (vms, volumes, subnets), found = counts, []
    if vms or volumes:
        what = " ".join(
            f"{name} that the repair locks: {count:,}." for name, count in (("VMs", vms), ("Volumes", volumes)) if count
        )
        found.append(
            Leftover(what=what, detail=f"{_REPORT} them. Mend a locked VM's record before you reboot or move it.")
        )
    if subnets:
        total = max(subnets, len(world.topology.subnet_names()))
        what = f"Subnets whose free addresses the repair withholds: {subnets:,} of {total:,}."
        found.append(Leftover(what=what, detail="No new VM can have one of those addresses until a second repair."))
    return found


@lru_cache(maxsize=1)
def _count(compressed: bytes) -> tuple[int, int, int] | None:
    """Returns how many VMs and volumes are locked and how many subnets are withheld, if the file says."""
    try:
        with zstandard.ZstdDecompressor().stream_reader(compressed) as reader:
            holds = msgspec.json.decode(reader.read(_MAX_BYTES), type=_Holds)
    except (zstandard.ZstdError, msgspec.DecodeError):
        return None
    return len(holds.vms), len(holds.volumes), sum(map(bool, holds.withheld.values()))
