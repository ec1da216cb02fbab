"""What a hypervisor needs to open a volume. nova goes by its own copy of that at each hard reboot."""

import msgspec

from rollcall.backup.openstack import schema
from rollcall.openstack.repair.cinder import volume_kinds
from rollcall.openstack.repair.evidence import Fact


class _Ceph(msgspec.Struct, frozen=True):
    hosts: list[str] | None = None
    ports: list[str | int | None] | None = None
    auth_enabled: bool | None = None
    auth_username: str | None = None
    secret_uuid: str | None = None


class _Recorded(msgspec.Struct, frozen=True):
    data: _Ceph = _Ceph()


class _Kind(msgspec.Struct, frozen=True):
    driver_volume_type: str | None = None
    multiattach: bool | None = None


def recorded_kind(device: schema.BlockDevice) -> str:
    """Empty if it is not connected. nova turns off the host's cache only for a disk that this calls multi-attach."""
    old = msgspec.json.decode(device.connection_info or "null", type=_Kind | None)
    return volume_kinds.named(is_multi=bool(old.multiattach)) if old and old.driver_volume_type else ""


def as_seen(fact: Fact) -> dict[str, object]:
    """Ceph's key stays in libvirt, and is only named here."""
    data: dict[str, object] = {"volume_id": fact["volume"], "qos_specs": None}
    if fact["protocol"] != "rbd":
        return data
    return data | {
        "name": fact.location,
        "hosts": [host for host, _ in _monitors(fact)],
        "ports": [port for _, port in _monitors(fact)],
        "cluster_name": "ceph",
        "auth_enabled": bool(fact["auth_user"]),
        "auth_username": fact["auth_user"] or None,
        "secret_type": "ceph",
        "secret_uuid": fact["secret_uuid"] or None,
        "discard": True,
    }


def unlike(device: schema.BlockDevice, fact: Fact) -> dict[str, object]:
    """The members that the mapping's connection must take, to reach Ceph as the domain does."""
    if fact["protocol"] != "rbd":
        return {}
    old = (msgspec.json.decode(device.connection_info or "null", type=_Recorded | None) or _Recorded()).data
    names = []
    monitors = {
        (host.strip("[]"), str(port or "")) for host, port in zip(old.hosts or (), old.ports or (), strict=False)
    }
    if fact["servers"] and monitors != set(_monitors(fact)):
        names += ["hosts", "ports"]
    has_own_login = old.auth_enabled and old.secret_uuid  # Otherwise nova's settings give it.
    if has_own_login and (old.auth_username, str(old.secret_uuid).lower()) != (fact["auth_user"], fact["secret_uuid"]):
        names += ["auth_enabled", "auth_username", "secret_uuid"]
    return {name: as_seen(fact)[name] for name in names}


def _monitors(fact: Fact) -> list[tuple[str, str]]:
    servers = (each.rpartition(":") if ":" in each else (each, "", "") for each in fact["servers"].split())
    return [(host.strip("[]"), port) for host, _, port in servers]
