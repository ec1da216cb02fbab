"""The operator's word on volumes."""

from rollcall.model import requests
from rollcall.model.commands import command
from rollcall.model.errors import Refused
from rollcall.replica.decide.operator.common import Result, need_rebuild
from rollcall.replica.facts import effects
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.rules.conflicts import volume_kinds
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World


def set_kind(world: World, what: requests.VolumeKind, ruling: Ruling) -> Result:
    need_rebuild(world)
    claims = world.claims
    keys = [claims.names.own("volumes", (volume,)) for volume in what.volumes]
    for key in keys:
        if not any(side.find(table, key) for side in (claims, world.backup) for table in ("volumes", "attachments")):
            raise Refused(f"No volume {key[0]} is known. Nothing was changed.", code="volume-unknown")
        told = volume_kinds.told_by_node([claim.row for claim in claims.current("volumes", key)])
        marks = volume_kinds.told_by_disks([claim.row for claim in claims.current("attachments", key)])
        if others := (marks if told == "unknown" else {told}) - {what.kind}:
            message = f"A machine reports volume {key[0]} as {others.pop()}-attach. Nothing was changed."
            raise Refused(message, code="kind-reported", next_step="Correct it there. `rollcall explain` names it.")
    ruling.names = [name for volume in what.volumes for name in claims.names.all(volume)]
    ruling.effects.append(effects.KindDeclared([volume for (volume,) in keys], what.kind))
    return f"Declared {what.kind}-attach: {', '.join(what.volumes)}", len(keys)


def release(world: World, what: requests.ReleaseVolumes, ruling: Ruling) -> Result:
    """Only what is reserved now. An attachment that is still in doubt needs a release of its own later."""
    need_rebuild(world)
    freed: list[tuple[str, str]] = []
    for name in what.volumes:
        (volume,) = key = world.claims.names.own("volumes", (name,))
        vms = {claim.row.vm for claim in world.claims.find("attachments", key)}
        vms.update(row.vm for row in world.backup.find("attachments", key))
        kept = [vm for vm in sorted(vms) if verdicts.judge(world, "attachments", (volume, vm)).state == "reserved"]
        if not kept:
            next_step = f"See `{command('explain', 'volume', name)}`."
            raise Refused(f"Volume {name} is reserved for no VM.", code="not-reserved", next_step=next_step)
        freed += [(volume, vm) for vm in kept]
    ruling.names = [name for volume, vm in freed for name in (*world.claims.names.all(volume), vm)]
    ruling.effects.append(effects.AttachmentsReleased(freed, world.state.index))
    return "Released " + ", ".join(f"volume {volume} from VM {vm}" for volume, vm in freed), len(what.volumes)
