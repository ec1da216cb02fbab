"""A replica's front: what it does with its gateways' messages. The rules thread sees none of them until it is logged.

The driver sends what collects in the four lists. It also joins each gateway's feed to the store, and passes that on
unread.
"""

from msgspec.structs import replace

from rollcall.model.protocol import gateway, log
from rollcall.model.protocol.agent import Position
from rollcall.replica.facts import entries

MOST_UNANSWERED = 64  # Renewals of one link. The older ones have run out anyway.


class Front:
    def __init__(self) -> None:
        self.to_log: list[log.Propose] = []
        self.to_leader: list[log.RenewLease] = []  # On a connection to the log that carries no bulk.
        self.to_store: list[tuple[int, gateway.ToStore]] = []
        self.to_gateways: list[tuple[int, gateway.ToGateway]] = []
        self._leader: tuple[int, int | None] | None = None  # With its term. None while the log is not serving.
        self._slow = False
        self._taken: dict[int, tuple[str, int]] = {}  # By link: a gateway, and its last batch.
        self._asked = 0
        self._renewals: dict[int, dict[int, gateway.Renew]] = {}  # By link, then by the id that the log was given.
        self._links: dict[int, int] = {}  # By that id.

    def on_gateway(self, link: int, message: gateway.FromGateway, wall: float) -> None:
        if isinstance(message, gateway.Renew):
            self._renew(link, message, wall)
        elif isinstance(message, gateway.ToStore):
            self.to_store.append((link, message))
        elif self._leader:
            if isinstance(message, gateway.Batch):
                self._taken[link] = (message.gateway, message.sequence)
            self.to_log.append(log.Propose(entries.encode(message, wall), stream=message.gateway))

    def on_gateway_closed(self, link: int) -> None:
        self._taken.pop(link, None)
        for id in self._renewals.pop(link, ()):
            del self._links[id]

    def on_log(self, message: log.ToClient, wall: float) -> None:
        if isinstance(message, log.LeaseRenewed) and message.id in self._links:
            link = self._links.pop(message.id)
            renew, position = self._renewals[link].pop(message.id), Position(message.index, message.nonce)
            for earlier in [id for id in self._renewals[link] if id < message.id]:
                del self._renewals[link][earlier], self._links[earlier]
            taken = max((sequence for name, sequence in self._taken.values() if name == renew.gateway), default=0)
            slow = message.slow or self._slow
            renewed = gateway.Renewed(renew.number, position, message.since, slow, taken, message.clock)
            self.to_gateways.append((link, renewed))
        elif isinstance(message, log.LogStatus):
            self._slow = message.slow
            before, self._leader = self._leader, (message.term, message.leader) if message.serving else None
            if self._leader and self._leader != before:  # Its gateways need not wait for their next try.
                for link, renewals in self._renewals.items():
                    if renewals:
                        self._renew(link, renewals[max(renewals)], wall)

    def _renew(self, link: int, renew: gateway.Renew, wall: float) -> None:
        self._asked += 1
        renewals = self._renewals.setdefault(link, {})
        renewals[self._asked], self._links[self._asked] = renew, link
        if len(renewals) > MOST_UNANSWERED:
            del renewals[oldest := min(renewals)], self._links[oldest]
        if not self._leader:
            self.to_gateways.append((link, gateway.NoQuorum()))
            return
        if len(renewals) > 1:
            self.to_gateways.append((link, gateway.Pending()))
        data = entries.encode(replace(renew, dates=(), nonce=b""), wall) if renew.logged else b""
        renewal = log.Renewal(renew.gateway, wall, data, renew.number, renew.dates, renew.nonce)
        self.to_leader.append(log.RenewLease(self._asked, renewal))
