"""cinder's volumes, set against what storage has. No lock on a VM would keep cinder from acting on these."""

from collections import defaultdict
from collections.abc import Iterator

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.conversion import storage_host
from rollcall.model.tables import gathered
from rollcall.openstack.repair.cinder.volumes import size_of
from rollcall.openstack.repair.work import Work
from rollcall.openstack.verify import columns


def unlike_their_storage(work: Work) -> Iterator[str]:
    evidence, cinder = work.evidence, work.databases.one("cinder")
    attached = {each["volume"] for each in evidence.attachments if each.live}
    hosts = {storage_host(row.host) for row in cinder.rows(schema.Service)}
    hosts |= {fact["openstack_host"] or host for host, fact in evidence.hosts.items()}
    snapshots = {row.id: row for row in cinder.rows(columns.Snapshot)}
    pools: dict[str, dict[str, str]] = defaultdict(dict)  # By backend and pool, a volume that is there.
    for volume in cinder.current(schema.Volume):
        about = f"volume {volume.id}"
        if volume.id in attached and volume.status in ("available", "deleting"):
            yield f"{about}: a VM has it, and it is {volume.status} in cinder"
        fact = evidence.volumes.get(volume.name_id) or evidence.volumes.get(volume.id)
        if not (fact and fact.live):
            continue
        if volume.status != "maintenance":
            pools[volume.host].setdefault(fact.location.rpartition("/")[0], volume.id)
            if storage_host(volume.host) not in hosts:
                yield f"{about}: {fact['host']} has it, and cinder would ask {volume.host}"
        if size_of(fact) > int(volume.size or 0):
            yield f"{about}: it has {size_of(fact)} GiB, and {volume.size} in cinder, whose extending could cut it"
        for snapshot, _, size in sorted(word.partition(",") for word in gathered(fact, "snapshots")):
            if snapshot not in snapshots or snapshots[snapshot].volume_id != volume.id:
                yield f"{about}: it has snapshot {snapshot}, and cinder does not"
            elif int(size) >> 30 > int(snapshots[snapshot].volume_size or 0):
                yield f"{about}: its snapshot {snapshot} has {int(size) >> 30} GiB, and less in cinder"
    for task in cinder.current(columns.Worker):
        if task.resource_type != "SENTINEL":
            yield f"{task.resource_type.lower()} {task.resource_id}: cinder would finish some work on it as it starts"
    for backend, found in sorted(pools.items()):
        if len(found) > 1:
            places = " and ".join(f"volume {volume} is in {pool}" for pool, volume in sorted(found.items()))
            yield f"backend {backend}: it has one pool, but {places}"
