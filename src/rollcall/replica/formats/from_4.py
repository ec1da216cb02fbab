"""From snapshot format 4 to 5: the state is split into sections, a job gets a phase, and the rules' flags go."""

from typing import Any

import msgspec

from rollcall.replica.ledger import frames

_OLD_MAGIC, _NEW_MAGIC = b"rollcall ledger 4\n", b"rollcall ledger 5\n"
_SECTIONS = {
    "epoch": "ordered signed generation highest_generation has_settled secret receipts_from revoked revocations",
    "gaps": (
        "cold cold_before_advance cold_in_doubt cold_before_loss rolled_back unvouched never_heard added_before_loss"
    ),
    "fleet": "gateways expired sources last_source round round_wanted seal_call removed_index changed_index",
    "evidence": "proofs subnet_proofs proofs_sought subnets_due untrusted_registrars untrusted_reaches",
    "moves": "itineraries bygone vanished own_exports",
    "operator": (
        "roster attested once_attested written_off sealed releases released spared unheard_at_release "
        "listed_since abandoned abandoned_ports decided decided_terms spoken spoken_floor chores slices"
    ),
    "requests": "jobs choices created refused open_terms created_terms refused_terms spent_ids own_bindings",
    "plans": "runs last_calls",
    "audit": "decisions provisions refusals",
}
_BACKUP = {
    "id": "backup",
    "trusted": "trusted_backup",
    "read_as": "backup_read_as",
    "parts": "backup_parts",
    "missing": "backup_missing",
    "index": "backup_index",
}
_STAY_FLAG = 13  # The place of `wary` among a stay's fields.
_AWAITS_ANSWERS = "no roll call of every hypervisor has shown that it made nothing"
_RESTORED = "the store may have been restored from a copy made while the request was under way"


def migrate(old: bytes) -> bytes:
    counts, packed, *columns = frames.split(memoryview(old)[len(_OLD_MAGIC) :])
    header = msgspec.msgpack.decode(frames.unpack(packed))
    _migrate_state(header["state"])
    del header["notes"]["thorough"], header["notes"]["across"]
    return b"".join([_NEW_MAGIC, *frames.join([counts, frames.pack(msgspec.msgpack.encode(header)), *columns])])


def _migrate_state(state: dict[str, Any]) -> None:
    _complete_map(state)
    for job in state["jobs"].values():
        job["phase"] = _phase(job)
        del job["wary"], job["heedful"]
    for source in state["sources"].values():
        del source["tells_intents"]
    for itineraries in state["itineraries"].values():
        for stays, _ in itineraries.values():
            for stay in stays:
                del stay[_STAY_FLAG]
    state["backup"] = {new: state.pop(old) for new, old in _BACKUP.items()}
    for section, fields in _SECTIONS.items():
        state[section] = {name: state.pop(name) for name in fields.split()}


def _complete_map(state: dict[str, Any]) -> None:
    """Releases before 0.4.0 noted less of the operator's words. A cable that is gone may have been pulled after the
    roster, and a seal may rest on any host that is retired or attested."""
    known = state["map"]
    if not known.pop("wary"):
        known["excused"] = known["retired"] | {host: state["index"] for host, off in state["attested"].items() if off}
        known["pulled_before_roster"] = {host: [] for host in known["roster_hosts"]}


def _phase(job: dict[str, Any]) -> str:
    if not (doubt := job["doubt"]):
        return "ordered" if job["orders"] else "waiting"
    return "restored" if doubt == _RESTORED else "unheard" if doubt.endswith(_AWAITS_ANSWERS) else "uncertain"
