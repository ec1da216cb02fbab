"""What a standby's next backup lacks, although it is in use and the present backup is its only record.

A row that no agent reports may simply have been deleted. So one counts only if something that stands cannot do
without it: a port's last address of a family, an attached volume, or a subnet with addresses.
"""

from collections.abc import Iterator
from itertools import chain, islice
from typing import Any

import numpy as np

from rollcall.model.made_up import attribute
from rollcall.model.rows import TYPED, IpRow
from rollcall.model.tables import COLUMNS, row_key
from rollcall.replica.columns.column import Hashes, view
from rollcall.replica.columns.hashing import hash_keys
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.rows.chains import Flags, within
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.reported import CURRENT

_SHOWN = 5


def lacking(facts: Facts, new: Columns) -> list[str]:
    """The first few, in words."""
    return list(islice(chain(_addresses(facts, new), _volumes(facts, new), _subnets(facts, new)), _SHOWN))


def _hashes(columns: Columns, table: str, *names: str) -> Hashes:
    return columns.hashes(table, [COLUMNS[table].index(name) for name in names])


def _standing(facts: Facts, new: Columns, table: str) -> Hashes:
    """The first column of the rows that are in the next backup, or reported."""
    reported = facts.claims.columns.hashes(table, 0, np.flatnonzero(view(facts.claims.status[table]) == CURRENT))
    return np.concatenate([new.hashes(table, 0), reported])


def _outdates(facts: Facts, claim: Claim) -> bool:
    """A host may only have lost sight of what a later backup still has."""
    end, arrivals = claim.ending, facts.state.standby.arrivals
    return not end or bool(end.why) or end.log_index > (arrivals[-1] if arrivals else facts.state.backup).index


def _lost(facts: Facts, new: Columns, table: str, among: Flags) -> Iterator[Any]:
    old, claims = facts.backup.columns, facts.claims
    keys, reported = view(old.keys[table]), view(claims.columns.keys[table])[view(claims.status[table]) == CURRENT]
    numbers = np.flatnonzero(among & ~within(keys, view(new.keys[table])) & ~within(keys, reported))
    for row in sorted(old.rows(table, numbers)):  # Replicas may number the rows differently.
        if not any(_outdates(facts, each) for each in claims.find(table, row_key(table, row))):
            yield TYPED[table](row)


def _addresses(facts: Facts, new: Columns) -> Iterator[str]:
    old = facts.backup.columns
    ports = _hashes(old, "ports", "port")[within(_hashes(old, "ports", "vm"), _standing(facts, new, "vms"))]
    for address in _lost(facts, new, "ips", within(_hashes(old, "ips", "port"), ports)):
        for port in facts.backup.find("ports", (address.port,))[:1]:
            if not _is_replaced(facts, new, address, port.vm):
                yield f"It lacks address {address.ip} of VM {port.vm}."


def _is_replaced(facts: Facts, new: Columns, address: IpRow, vm: str) -> bool:
    """The port has another of its family, or has gone."""
    port = (address.port,)
    if new.find("ports", port) or facts.claims.current("ports", port):
        others = [found[1][1] for found in new.look_up("ips", port, by_parent=True)]
        return any((":" in ip) == (":" in address.ip) for ip in others)
    return bool(facts.claims.find("ports", port) or new.look_up("ports", (vm,), by_parent=True))


def _volumes(facts: Facts, new: Columns) -> Iterator[str]:
    lost = list(_lost(facts, new, "volumes", np.ones(len(facts.backup.columns.keys["volumes"]), np.bool_)))
    attached = set(_standing(facts, new, "attachments").tolist() if lost else ())
    for row in lost:
        if not attached.isdisjoint(hash_keys([(row.volume,), (attribute(row, "backend_id") or row.volume,)]).tolist()):
            yield f"It lacks volume {row.volume}, which is attached."


def _subnets(facts: Facts, new: Columns) -> Iterator[str]:
    used = within(_hashes(facts.backup.columns, "subnets", "subnet"), _standing(facts, new, "ips"))
    return (f"It lacks subnet {row.subnet}, which has addresses." for row in _lost(facts, new, "subnets", used))
