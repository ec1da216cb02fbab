"""What agents have reported of a job's VM. By itself that can prove that the VM was made, never that it was not."""

from rollcall.replica.ledger import proofs, ranges, verdicts
from rollcall.replica.ledger.state import Created, Job, Source
from rollcall.replica.ledger.world import World

AWAITS_ANSWERS = "no roll call of every hypervisor has shown that it made nothing"


def has_trace(world: World, job: Job) -> bool:
    """Only a request for this VM id makes this port, wherever the VM has gone since."""
    return bool(world.claims.find("ports", (proofs.port_id(job.request.vm),)))


def never_began(world: World, job: Job) -> bool:
    """Its agent or the store may have forgotten a create, but no hypervisor has told of the VM."""
    if not job.doubt.endswith(AWAITS_ANSWERS) or has_trace(world, job) or not world.state.reports_count:
        return False
    if world.claims.find("vms", (job.request.vm,)):
        return False
    return world.cover.anywhere("hypervisor", table="vms").whole()


def would_show(world: World, source: Source) -> bool:
    """A VM that was made on this host is on some host throughout a migration, so a roll call finds it."""
    row = world.state.map.reported_hosts.get(source.id)
    return row is not None and "overlap" in ranges.listed(row, "migrations")


def stands(world: World, vm: str, created: Created) -> bool:
    """It is live where it was made, so a further request for the very same VM is told of it."""
    verdict = verdicts.judge(world, "vms", (vm,))
    return verdict.state == "live" and verdict.shown[0].source.host == created.host


def whole(world: World, job: Job) -> tuple[str, str] | None:
    """Its host and address, if it has had its port, address and volume, and has run.

    One that a killed agent left defined but not started exists all the same, and nothing is going to remove it.
    """
    request, claims, port = job.request, world.claims, proofs.port_id(job.request.vm)
    seen = claims.find("vms", (request.vm,))
    ran = [each.source.host for each in seen if each.row[6] != "stopped" or (job.create_unheard and not each.ending)]
    # What a lost history chose is known only from the reports.
    host, wanted = (request.host, request.ip) if job.revived else (job.host, job.ip)
    ips = [claim.row[1] for claim in claims.children_of("ips", port) if wanted in ("", claim.row[1])]
    attached = not request.volume or claims.find("attachments", (request.volume, request.vm))
    if not (ran and ips and attached and has_trace(world, job)):
        return None
    return host or (job.host if job.ip in ips else ran[0]), job.ip if job.ip in ips else ips[0]
