"""The addresses that the feed gives a VM."""

from collections.abc import Callable, Iterator
from math import inf

from rollcall.model.rows import IpRow, PortRow
from rollcall.replica.columns.hashing import hash_keys
from rollcall.replica.facts.missing import Address, Disappearance
from rollcall.replica.facts.rows import second_hand
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.rules.addresses import unseen
from rollcall.replica.rules.conflicts.troubles import is_shared
from rollcall.replica.rules.world import World


def addresses(world: World, vm: str, index: int, counts: Callable[[str, Claim], bool]) -> Iterator[Address]:
    """Yields the VM's addresses at that log position. `counts` says which rows stood then."""
    claims = world.claims
    for port in claims.children_of("ports", vm):
        if not counts("ports", port):
            continue
        # With bindings, since a registrar that runs the VM has one row for both.
        rows = claims.at("ips", (each[0] for each in claims.columns.look_up("ips", port.row[:1], True)))
        own = [row for row in rows if row.source is port.source and row.role != "witness"]
        for address in own + _leased(world, port):
            if counts("ips", address):
                yield address.row.subnet, address.row.ip, port.row.port, False
        if unseen.hides_addresses(port.row):
            listed = _listed(world, port.row.port)
            yield from (each for each in listed if not _is_anothers(world, each, index))
            yield from () if listed else _reserved(world, port.row)


def _is_anothers(world: World, address: Address, index: int) -> bool:
    """A report outranks the backup."""
    claims, key = world.claims, address[:2]
    return any(
        claims.provenance("ips", claim).log_index <= index < (claim.ending.log_index if claim.ending else inf)
        and not is_shared(claim.row, world.backup.find("ips", key))
        for claim in claims.find("ips", key)
        if claim.role == "claim" and claim.row.port not in ("", address[2])
    )


def left_with(world: World, disappearance: Disappearance) -> list[Address]:
    """Returns the addresses that the VM had when it left, or the backup's if no host has reported it."""

    def left(_: str, claim: Claim) -> bool:
        return bool(claim.ending and claim.ending.log_index == disappearance.since)

    if not disappearance.since:
        return [
            each for port in world.backup.children("ports", disappearance.row.vm) for each in _listed(world, port.port)
        ]
    return (
        list(addresses(world, disappearance.row.vm, disappearance.since, left))
        if disappearance.addresses is None
        else disappearance.addresses
    )


def _reserved(world: World, port: PortRow) -> list[Address]:
    given = (each for record in world.state.requests.given.get(port.vm, ()) for each in record.ports)
    found = [(subnet, ip, id, True) for subnet, ip, id in given if ip and id == port.port]
    return found if found and not world.backup.find("ports", port[:1]) else []


def _leased(world: World, port: Claim[PortRow]) -> list[Claim[IpRow]]:
    if not second_hand.servers(world):
        return []
    entries = world.claims.at("ips", world.macs.find("ips", hash_keys([(port.row.mac,)])).rows.tolist())
    return [each for each in entries if port.number in (p.number for p in second_hand.lessees(world, each))]


def _listed(world: World, port: str) -> list[Address]:
    return [(row.subnet, row.ip, port, True) for row in world.backup.children("ips", port)]
