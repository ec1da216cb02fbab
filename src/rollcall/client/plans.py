"""Plan files: drafted by the store, approved on the operator's machine, and then applied."""

import hashlib
from pathlib import Path
from typing import Literal

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rollcall.model.errors import BadInput, Refused
from rollcall.model.signed import Approval, Signed, Warrant, contents, sign, warrants_for
from rollcall.model.tables import COLUMNS
from rollcall.model.views import Plan


class PlanFile(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    format: Literal[1, 2] = 2  # A plan of format 1 can be read, but lacks what must stay.
    plan: Plan
    approvals: list[Signed] = []
    warrants: list[Signed] | msgspec.UnsetType = msgspec.UNSET  # Only in a plan that has any, so 0.6.0 reads the rest.

    @classmethod
    def load(cls, path: Path) -> "PlanFile":
        try:
            file = msgspec.json.decode(path.read_text("utf-8-sig"), type=cls)
        except (OSError, UnicodeError, msgspec.DecodeError) as error:
            raise BadInput(f"cannot use the plan {path}: {error}") from error
        for number, step in enumerate(file.plan.steps, 1):
            for table, rows in (*step.rows.items(), *step.kept.items()):
                # Rows of another shape could not be shown whole, and nothing unseen may be signed.
                if table not in COLUMNS or any(len(row) != len(COLUMNS[table]) + 1 for row in rows):
                    raise BadInput(f"cannot use the plan {path}: step {number} has a malformed row of {table!r}")
        return file

    def save(self, path: Path) -> None:
        path.write_bytes(msgspec.json.format(msgspec.json.encode(self)) + b"\n")

    @property
    def id(self) -> str:
        return hashlib.sha256(msgspec.json.encode(self.plan, order="sorted")).hexdigest()[:32]

    def _documents(self, expires_at: float) -> list[Approval]:
        if self.format == 1:
            message = "an older release wrote this plan, and left out what must stay"
            raise Refused(message, code="bad-plan", next_step="Draft it again with this release's `rollcall`.")
        id, generation = self.id, self.plan.generation
        return [
            Approval(
                id,
                number,
                step.host,
                step.boot,
                step.action,
                step.resource,
                step.rows,
                generation,
                expires_at,
                step.kept,
                len(self.plan.steps),
                self.plan.index,
            )
            for number, step in enumerate(self.plan.steps)
        ]

    def _warrants(self) -> list[Warrant]:
        plan, named = self.plan, self.plan.warranted
        return warrants_for(named.store, plan.generation, named.hosts, plan.index) if named else []

    def approve(self, key: Ed25519PrivateKey, expires_at: float) -> None:
        self.approvals = [sign(document, key) for document in self._documents(expires_at)]
        self.warrants = [sign(document, key) for document in self._warrants()] or msgspec.UNSET

    def check_approved(self) -> None:
        """That the approvals are for this very plan. The store and the agents check who signed them, and when."""
        signed = [contents(approval, Approval) for approval in self.approvals]
        warrants = [contents(warrant, Warrant) for warrant in self.warrants or ()]
        if signed != self._documents(signed[0].expires_at if signed else 0) or warrants != self._warrants():
            message = "the plan was changed after it was approved" if signed else "the plan is not approved"
            raise Refused(message, code="not-approved", next_step="Run `rollcall approve` on it.")
