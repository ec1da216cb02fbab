"""Documents that only the operator's key can make: generations, approvals, revocations and changes of members."""

import hashlib
import re
from collections.abc import Collection, Iterable
from contextlib import suppress
from typing import Annotated, Literal, TypeVar

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from rollcall.model.errors import BadInput, Forbidden
from rollcall.model.replicas import Addresses
from rollcall.model.tables import Tables

MAX_GENERATION = 2**63 - 1
MAX_HEARD_GENERATION = 2**62  # An agent's word counts up to here, so that no agent can use up the numbers above it.
HOLDS_FOR_S = 86_400  # After a `Permit` has expired, so that its last batch can still be held again.
FRESH_FOR_S = 86_400  # An agent with no memory obeys only a generation signed this recently.
HOSTS_PER_WARRANT = 16  # One is sent with each ping, and each takes a signature.
# An agent's serial has the digits of its token's family, the seal, and its own. Those of 0.6.0 have no seal.
_FAMILY_DIGITS, _SEAL, _OWN_DIGITS = 15, "5ea1ed07", 16
NO_FAMILY = "1".ljust(_FAMILY_DIGITS, "0")  # Of the certificates that the operator issues with no token.
_ALL_UNTRACED = "2".ljust(20, "0")
MOST_UNTRACED = 200  # Hosts that one revocation names. Every agent keeps the document.

# These never replace anything, so they need no approval.
Creating = Literal["create", "bind", "export"]
# These change something live. `unplug` removes a port, `unassign` takes an address off one, and `hold` and `unhold`
# act on legacy daemons.
Changing = Literal[
    "stop", "start", "reboot", "link-down", "link-up", "hold", "unhold",
    "delete", "detach", "unplug", "unassign", "unbind", "unexport",
]  # fmt: skip
# Only a hand-back does this: it kills the held daemons, for their supervisor to start anew.
Restarting = Literal["restart"]
# A hold's approval covers this for some minutes: it undoes that hold, which may have frozen a migration.
Waking = Literal["wake"]
Action = Creating | Changing | Restarting | Waking
WAKE_WITHIN_S = 900  # In touch with a store, after a hold. A plan holds thousands of hosts before it calls the roll.
ON_DAEMONS = ("hold", "unhold", "restart", "wake")
RELEASING = ("unhold", "restart")


class Signed(msgspec.Struct, frozen=True):
    payload: bytes  # JSON of one of the documents below. Its tag names the kind and the format version.
    signature: bytes


class Generation(msgspec.Struct, frozen=True, tag="generation/1"):
    number: Annotated[int, msgspec.Meta(ge=0, le=MAX_GENERATION)]
    store: str
    signed_at: float  # Unix time.


class Approval(msgspec.Struct, frozen=True, omit_defaults=True, tag="approval/1"):
    """Permission for one agent process to do one thing, once."""

    plan: str
    step: int
    host: str
    boot: str
    action: Changing
    resource: str
    rows: Tables  # The resource on that host as the operator saw it: `rollcall.model.actions.subject`.
    generation: int
    expires_at: float  # Unix time.
    kept: Tables = {}  # Of the side of a conflict that stays. The store sends the step only while that stands.
    steps: int = 0  # How many the plan has. The store takes all or none.
    drafted: int = 0  # The plan's log position.


def is_leftover(step: Approval) -> bool:
    return step.action in ("unbind", "unexport") and not step.kept


def is_on_a_warrant(step: Approval) -> bool:
    """Returns whether the step only begins or ends its host's warrant. It names no agent: the store carries it out."""
    return step.action in ("hold", "unhold") and not step.boot


class Permit(msgspec.Struct, frozen=True, tag="permit/1"):
    """Permission for each agent to release its held daemons once, and to hold them again.

    A later incident has a higher generation, so this is worth nothing there.
    """

    id: Annotated[str, msgspec.Meta(min_length=1, max_length=64)]
    store: str
    generation: int
    action: Literal["restart", "unhold"]
    expires_at: float  # Unix time.
    kept: list[str] = []  # Hosts that it does not cover.


class Warrant(msgspec.Struct, frozen=True, tag="warrant/1"):
    """Permission for each of these hosts to hold its daemons, while a plan or a hand-back has left it for later.

    It has no date, since a dark host may return at any time. A later release or store ends it for a host.
    """

    store: str
    generation: int
    hosts: list[str]
    index: int  # The log position at which it was signed. Only a later release ends it.


def warrants_for(store: str, generation: int, hosts: list[str], index: int) -> list[Warrant]:
    """Returns warrants that name each of these hosts once."""
    shares = (hosts[first : first + HOSTS_PER_WARRANT] for first in range(0, len(hosts), HOSTS_PER_WARRANT))
    return [Warrant(store, generation, share, index) for share in shares]


class Revocation(msgspec.Struct, frozen=True, tag="revocation/1"):
    """For agents, gateways and clients, which must not take a server's word on whom to refuse."""

    serials: list[str]  # As in `tls.Identity`.


class Succession(msgspec.Struct, frozen=True, tag="succession/1"):
    """A new signing key, which signs this. Keys are in hexadecimal."""

    key: str
    ends: list[str]  # Every earlier one.
    by_root: bytes = b""  # The root's signature on the rest.

    @property
    def public_key(self) -> Ed25519PublicKey:
        return Ed25519PublicKey.from_public_bytes(bytes.fromhex(self.key))


ReplicaNumber = Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
Zone = Annotated[str, msgspec.Meta(max_length=100)]


class Admission(msgspec.Struct, frozen=True, tag="admission/1"):
    """A new replica. Agents, gateways and clients take no server's word on where the replicas are either."""

    replica: ReplicaNumber
    addresses: Addresses
    zone: Zone = ""  # What can fail as one, such as a site.
    spare: bool = False  # It gets a vote only in another's place.
    replaces: ReplicaNumber | None = None  # If so, it is a spare just if that one is.


class Removal(msgspec.Struct, frozen=True, tag="removal/1"):
    replica: ReplicaNumber
    addresses: Addresses  # For those that dial it to forget.


LASTING = Revocation, Admission, Removal, Succession  # These hold for good, so a new signing key signs them anew.


def canonical_serial(text: str) -> str:
    """As in `tls.Identity`, from any of the ways in which tools print one."""
    if not (found := re.fullmatch(r"(?:0x)?([0-9a-f]+)", text.strip().lower().replace(":", ""))):
        raise BadInput(f"{text[:80]!r} is not a serial number in hexadecimal", next_step="For a file, use --cert.")
    return found[1].lstrip("0") or "0"


def family_of_token(serial: str) -> str:
    """How the serial of each certificate that this token enrols begins. To revoke that is to revoke them all."""
    return "1" + serial.zfill(_FAMILY_DIGITS)[1 - _FAMILY_DIGITS :]


def serial_in(family: str, random: int) -> int:
    return int(family + _SEAL, 16) << 4 * _OWN_DIGITS | random % (1 << 4 * _OWN_DIGITS)


def untraced(hosts: Collection[str]) -> list[str]:
    """Returns the serials that stand for these hosts' certificates with no seal, which any token may have enrolled.
    For very many hosts, one serial stands for those of all hosts."""
    if len(hosts) > MOST_UNTRACED:
        return [_ALL_UNTRACED]
    return ["2" + hashlib.sha256(host.encode()).hexdigest()[:19] for host in hosts]


def is_agent_revoked(host: str, serial: str, revoked: Collection[str]) -> bool:
    if not revoked:
        return False
    has_family = len(serial) == _FAMILY_DIGITS + len(_SEAL) + _OWN_DIGITS
    names = [serial, serial[:_FAMILY_DIGITS]] if has_family else [serial]
    if not (has_family and serial.startswith(_SEAL, _FAMILY_DIGITS)):
        names += [_ALL_UNTRACED, *untraced([host])]
    return any(name in revoked for name in names)


Document = TypeVar("Document", bound=msgspec.Struct)  # With a tag.


def sign(document: msgspec.Struct, key: Ed25519PrivateKey) -> Signed:
    payload = msgspec.json.encode(document)
    return Signed(payload, key.sign(payload))


def contents(signed: Signed, kind: type[Document]) -> Document:
    """Read a document without checking who signed it."""
    try:
        return msgspec.json.decode(signed.payload, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Forbidden(f"not a valid {kind.__name__.lower()}: {error}", code="bad-signature") from error


def lasting_kind(signed: Signed) -> type[msgspec.Struct] | None:
    """By its own unchecked word."""
    for kind in LASTING:
        with suppress(Forbidden):
            return type(contents(signed, kind))
    return None


def is_permit(signed: Signed) -> bool:
    """By its own unchecked word."""
    return signed.payload.startswith(b'{"type":"permit/')


def key_mark(key: Ed25519PublicKey) -> str:
    """Enough of a public key to tell it from another."""
    return key.public_bytes_raw()[:8].hex()


def verify(signed: Signed, kind: type[Document], key: Ed25519PublicKey) -> Document:
    try:
        key.verify(signed.signature, signed.payload)
    except InvalidSignature:
        raise Forbidden(f"the operator did not sign this {kind.__name__.lower()}", code="bad-signature") from None
    return contents(signed, kind)


def ended_keys(documents: Iterable[Signed], key: Ed25519PublicKey) -> list[Ed25519PublicKey]:
    """Those that this key says it has replaced."""
    names: set[str] = set()
    for each in documents:
        with suppress(Forbidden):
            if contents(each, Succession).key == key.public_bytes_raw().hex():
                names.update(verify(each, Succession, key).ends)
    return [Ed25519PublicKey.from_public_bytes(bytes.fromhex(name)) for name in sorted(names)]


def past_generation(
    signed: Signed | None, key: Ed25519PublicKey, ended: Iterable[Ed25519PublicKey] = ()
) -> Generation | None:
    """One that an agent has obeyed, unless it is another site's. It is a reason to refuse, never to obey.

    An ended key may have been stolen, so its number counts only as far as `epoch advance` can pass it."""
    for signer in (key, *ended):
        with suppress(Forbidden):
            if signed:
                said = verify(signed, Generation, signer)
                most = MAX_GENERATION if signer is key else MAX_HEARD_GENERATION
                return msgspec.structs.replace(said, number=min(said.number, most))
    return None
