"""What the HTTP layer needs from the store. Every method may raise a `RollcallError`.

Reads are linearizable, and raise `Unavailable` without a quorum; only `status` answers anyway, marked stale.
`who` is the caller's certificate name, for the audit log. A write is void if the certificate `serial` is revoked by
the time it is applied.
"""

from collections.abc import AsyncIterator
from math import inf
from typing import Literal, Protocol

from rollcall.model import handback, requests, standby, views
from rollcall.model.feed import FeedPage, FeedQuery
from rollcall.model.recovery import Recovery
from rollcall.model.replicas import Members

Lane = Literal["status", "probe", "read", "survey", "export", "provision", "decide", "upload"]


class Service(Protocol):
    def replica(self) -> views.ReplicaView: ...
    def revoked(self, serial: str) -> bool: ...
    def turned_away(self, peer: str, reason: str) -> None:
        """Add a refused caller to the audit log, at a bounded rate."""

    async def catch_up(self) -> None:
        """Wait until this store has applied what is committed, if a quorum says how much that is."""

    async def status(self) -> views.Status: ...
    async def hosts(self) -> list[views.HostView]: ...
    async def scopes(self) -> list[views.ScopeView]: ...
    async def read(self, ref: requests.Ref) -> views.Reading: ...
    async def explain(self, ref: requests.Ref) -> views.Explanation: ...
    async def search(self, text: str) -> list[views.Reading]:
        """Everything whose id, address, MAC, VM name or project is `text`, and then the VMs that have those."""

    async def listing(self, wanted: requests.Filter) -> views.Listing: ...
    async def queue(self) -> list[views.QueueItem]: ...
    async def queue_page(self, wanted: requests.QueueQuery) -> views.QueuePage: ...
    async def audit(self, kind: str, limit: int, until: int) -> list[views.AuditRecord]:
        """The newest records up to that log index, oldest first. An empty `kind` means all, and `until` 0 now."""

    async def diff(self, project: str, limit: int, offset: int) -> views.Diff: ...
    async def changes(self, wanted: FeedQuery) -> FeedPage: ...
    async def account(self, project: str) -> handback.Accounts: ...
    async def drift(self, wanted: standby.DriftQuery) -> standby.Drift: ...
    async def readiness(self, bounds: standby.Bounds) -> standby.Readiness: ...
    async def history(self) -> list[views.Sample]: ...
    def forecast(self) -> AsyncIterator[bytes]:
        """As `export`, of what a standby's rebuild would give. Its manifest counts no rows, so it is no backup."""

    async def port_states(self) -> views.PortStates: ...

    async def losses(self) -> views.Losses:
        """What went with the hosts that are retired."""

    async def write_off(self, what: requests.Retire) -> views.Losses:
        """What this decision would write off. It changes nothing, and is refused if the decision would be."""

    async def guests(self, lane: str) -> handback.Guests: ...
    async def handback(self) -> handback.HandBack: ...
    async def recovery(self, with_repair: bool) -> Recovery: ...
    async def draft(self, goal: requests.Goal) -> views.Plan: ...
    async def progress(self, plan: str) -> views.Progress: ...
    def export(self) -> AsyncIterator[bytes]:
        """A zstd-compressed tar stream, from one log position: hosts, subnets, vms, ports, ips, volumes, attachments
        and scopes as NAME.csv, then epoch.txt, and last manifest.json with format, index, generation, row counts
        and hosts_whole.

        Each CSV has its table's columns, then state, reason, source, report (SESSION.SEQUENCE@INDEX), from_backup
        (space-separated columns that only the backup vouches for) and any attributes. Absent rows are included.
        subnets.csv also has `proof`: why an unnamed address there is free, or empty if nothing shows that.
        """

    def snapshot(self) -> AsyncIterator[bytes]:
        """The whole ledger at one log position, as `rollcall.replica.formats.snapshot` writes it."""

    async def members(self) -> Members:
        """As this replica's log knows them, with no quorum. This and the next never reach the store."""

    async def change_members(self, request: requests.ChangeMembers, who: str, *, serial: str) -> Members: ...
    async def rebuild(self, order: requests.Rebuild, who: str, *, serial: str) -> views.Decided: ...
    async def backup_part(self, backup: str, number: int, block: bytes, *, serial: str) -> None:
        """`block` is one block of `rollcall.model.blocks`; parts count from 0 and may come in any order."""

    async def part_wanted(self, backup: str, number: int) -> bool:
        """False if it is saved already, and `Refused` if the order does not name it. This and the next are the store's
        share of `backup_part`: the API process proposes the part itself."""

    async def part_saved(self, backup: str, number: int, *, serial: str) -> None: ...
    async def decide(self, decision: requests.Decision, who: str, *, serial: str, since: float = inf) -> views.Decided:
        """It was sent no earlier than `since`, by this machine's monotonic clock."""

    async def reservations(self) -> list[views.ReservationView]: ...
    async def cancel(self, request: str, who: str, *, serial: str) -> views.Cancellation: ...
    async def era(self) -> str: ...

    async def provision(self, request: requests.Provision, who: str, *, serial: str) -> views.Provisioned:
        """Waits up to 15 s for the outcome, and then says `uncertain`."""
