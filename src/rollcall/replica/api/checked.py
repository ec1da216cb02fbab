"""The `Service` that an API process serves: the store's, behind the checks that need no ledger."""

import asyncio

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from rollcall.model import requests
from rollcall.model.errors import BadInput, Refused, Revoked
from rollcall.model.signed import Approval, Generation, Permit, Revocation, Warrant, lasting_kind, verify
from rollcall.model.tables import ANY_NETWORK, ANY_SUBNET
from rollcall.replica.api.members import Membership
from rollcall.replica.api.parts import Parts
from rollcall.replica.api.proxy import Proxy, StoreLink

MAX_NAMED = 200_000  # In all the lists of one decision, which the ledger goes through in one step.
MAX_ADDRESSES = 10_000  # Each of these takes far longer.


def _check_size(what: requests.Act) -> None:
    lists = {name: value for name, value in msgspec.structs.asdict(what).items() if isinstance(value, list)}
    most = MAX_ADDRESSES if isinstance(what, requests.Release | requests.AddSubnet) else MAX_NAMED
    if sum(map(len, lists.values())) > most:
        raise BadInput(f"A decision may name {most:,} {' and '.join(lists)}.")


def check_form(what: requests.Act) -> None:
    """Here and not in the ledger, where an entry that a release has logged must keep its meaning."""
    _check_size(what)
    if isinstance(what, requests.AddSubnet):
        if what.subnet == ANY_SUBNET or what.network == ANY_NETWORK:
            raise BadInput("`*` stands for any subnet or network, so it cannot be the id of one.")
        if "%" in "".join((what.cidr, *what.pools)):
            raise BadInput("A range cannot have a zone such as %eth0.")
    if isinstance(what, requests.Roster):
        for name in set[str]().union(*what.hosts):
            if not name or name != name.strip():
                raise BadInput(f"{name[:80]!r} cannot head a column: it is empty, or starts or ends with a space.")


class Checked(Proxy):
    def __init__(self, link: StoreLink, parts: Parts, membership: Membership, operator: Ed25519PublicKey) -> None:
        super().__init__(link)
        self._key, self.backup_part = operator, parts.save
        self.members, self._membership = membership.look, membership

    async def change_members(self, request: requests.ChangeMembers, who: str, *, serial: str) -> object:
        """The log knows of no client's revocation, so the store must first have caught up."""
        if request.add or request.remove or request.zones:
            await self._ask("era")
            if self.revoked(serial):
                raise Revoked.certificate(serial)
        return await self._membership.change(request, who)

    def _verify_order(self, order: requests.Rebuild | None) -> None:
        if order and order.generation:
            verify(order.generation, Generation, self._key)

    def _verify_revocation(self, what: requests.Revoke) -> None:
        if what.signed:
            verify(what.signed, Revocation, self._key)
        for document in what.anew:
            verify(document, lasting_kind(document) or Revocation, self._key)

    def _verify_release(self, what: requests.HandBack) -> None:
        verify(what.permit, Permit, self._key)
        for warrant in what.warrants or ():
            verify(warrant, Warrant, self._key)

    def _verify_plan(self, what: requests.Apply) -> None:
        for approval in what.approvals:
            verify(approval, Approval, self._key)
        for warrant in what.warrants:
            verify(warrant, Warrant, self._key)

    async def rebuild(self, order: requests.Rebuild, who: str, *, serial: str) -> object:
        self._verify_order(order)
        return await self._ask("rebuild", order, who, serial=serial)

    async def decide(self, decision: requests.Decision, who: str, *, serial: str, since: float) -> object:
        check_form(decision.what)
        if isinstance(decision.what, requests.Epoch):
            verify(decision.what.generation, Generation, self._key)
        elif isinstance(decision.what, requests.Revoke):
            await asyncio.to_thread(self._verify_revocation, decision.what)
        elif isinstance(decision.what, requests.Close) and decision.what.generation:
            verify(decision.what.generation, Generation, self._key)
        elif isinstance(decision.what, requests.HandBack):
            await asyncio.to_thread(self._verify_release, decision.what)
        elif isinstance(decision.what, requests.Roster):
            self._verify_order(decision.what.order)
        elif isinstance(decision.what, requests.Apply):
            await asyncio.to_thread(self._verify_plan, decision.what)
        try:
            return await self._ask("decide", decision, who, serial=serial, since=since)
        except Refused as error:  # The ledger remembers only the code of a decision that failed.
            if error.code == BadInput.code:
                raise BadInput(error.message, evidence=error.evidence, next_step=error.next_step) from None
            raise
