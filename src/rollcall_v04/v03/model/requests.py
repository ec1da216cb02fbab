"""What API clients send."""

from typing import Annotated

import msgspec
from msgspec import Meta

from rollcall_v04.model.signed import Signed

Text = Annotated[str, Meta(max_length=1024, pattern=r"^[^\x00\x1e\x1f]*$")]
Id = Annotated[str, Meta(min_length=1, max_length=1024, pattern=r"^[^\x00\x1e\x1f]*$")]
Amount = Annotated[int, Meta(ge=1, lt=10**12)]


class Request(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class Provision(Request, frozen=True, kw_only=True):
    request: Id  # Random, and the same on every retry: a refusal is final for this id.
    vm: Id
    vcpus: Amount
    ram_mb: Amount
    subnet: Id
    ip: Text = ""
    host: Text = ""
    volume: Text = ""
    name: Text = ""
    project: Text = ""


class Rebuild(Request, frozen=True, kw_only=True):
    """Orders the rebuild. Repeating it changes nothing. The backup's parts follow, and nothing is covered till then."""

    generation: Signed | None  # None: only observe.
    backup: Text = ""  # A digest of its content; empty for none.
    parts: Annotated[int, Meta(ge=0, le=100_000)] = 0
    backup_epoch: Annotated[int, Meta(ge=0, lt=2**62)] = 0


class Act(Request, frozen=True, kw_only=True, tag_field="act", tag=str.lower):
    pass


class OnHosts(Act, frozen=True, kw_only=True):
    hosts: list[Id] = []
    racks: list[Id] = []


class Attest(OnHosts, frozen=True, kw_only=True):
    """The silent ones among these are off, and stay isolated until readmitted."""


class Readmit(OnHosts, frozen=True, kw_only=True):
    pass


class Retire(OnHosts, frozen=True, kw_only=True):
    """The silent ones among these are gone for good. For a cloned identity: its silent copies are."""


class Roster(Act, frozen=True, kw_only=True):
    """The list of hosts is whole: those known so far, and these rows of hosts.csv."""

    hosts: list[dict[str, str]] = []


class Seal(Act, frozen=True, kw_only=True):
    subnets: list[Id] = []  # Empty: all that qualify.


class Release(Act, frozen=True, kw_only=True):
    """Frees reserved addresses. One that a registrar still binds needs an approved plan instead."""

    subnet: Text = ""  # Empty: every subnet.
    ips: list[Id] = []  # Empty: every reserved address there.


class AddSubnet(Act, frozen=True, kw_only=True):
    """A new subnet, or a new range of an existing network. The store is its only allocator."""

    subnet: Id
    network: Id
    cidr: Id
    racks: list[Id] = []


class Epoch(Act, frozen=True, kw_only=True):
    """A higher generation advances the epoch; the current one, signed anew, renews it."""

    generation: Signed


class Revoke(Act, frozen=True, kw_only=True):
    serials: list[Id]


class Abandon(Act, frozen=True, kw_only=True):
    """A VM that left by migration is not going to arrive."""

    vm: Id


class RollCall(Act, frozen=True, kw_only=True):
    """Every agent rescans now. It is over when `Status.answered` reaches `Decided.index`."""


class Apply(Act, frozen=True, kw_only=True, omit_defaults=True):
    approvals: list[Signed]  # One for each step of one plan, in order.
    side_by_side: bool = False  # Let independent steps overlap. Only if `/v1/machine` of every replica offers it.


class Decision(Request, frozen=True, kw_only=True):
    id: Id  # Random, and the same on every retry.
    what: Attest | Readmit | Retire | Roster | Seal | Release | AddSubnet | Epoch | Revoke | Abandon | RollCall | Apply
    why: Text = ""
