"""Renews the certificates of agents that are in good standing. Nothing is logged: see `prolonging` for why."""

from pathlib import Path

import structlog
from cryptography.hazmat.primitives.serialization import Encoding

from rollcall.common.net import pki, prolonging
from rollcall.common.patience import Patience
from rollcall.model.errors import BadInput
from rollcall.model.protocol.agent import Prolonged
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.sessions import connection_of

log = structlog.get_logger()


class Certifier:
    def __init__(self, credentials: Path) -> None:
        self._credentials = credentials
        self._issuer: pki.Issuer | None = None  # A replica that enrols nobody lacks its key.
        self._patience, self._trouble = Patience(), "the credentials folder does not answer"

    def _load(self) -> None:
        try:
            self._issuer = pki.Issuer.load(self._credentials, "agents")
        except BadInput as error:
            self._trouble = error.message

    def prolong(self, facts: Facts, certificate: bytes) -> Prolonged | None:
        try:
            if not self._issuer:
                self._patience.run(self._load)
            if not (issuer := self._issuer):
                raise BadInput(self._trouble)
            new = prolonging.prolong(prolonging.parse(certificate), issuer)
            who = pki.identity(new)
            connections = (connection_of(facts.state, source) for source in facts.topology.sources.get(who.name, ()))
            is_connected = any(each and each.serial == who.serial for each in connections)
            if not is_connected or who.name in facts.state.operator.barred:
                raise BadInput(f"{who.name} is revoked, retired or not connected")
        except BadInput as error:
            log.warning("did not renew an agent's certificate", reason=error.message)
            return None
        log.info("renewed an agent's certificate", host=who.name, serial=who.serial)
        der = Encoding.DER
        return Prolonged(
            new.public_bytes(der), issuer.certificate.public_bytes(der), new.not_valid_after_utc.timestamp()
        )
