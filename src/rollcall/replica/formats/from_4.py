"""From snapshot format 4 to 5: the state is split into sections, an era begins, and the rules' flags go."""

from typing import Any

import msgspec

from rollcall.model.machine import DEFAULT_GAP_S
from rollcall.model.made_up import attribute
from rollcall.model.request_ids import era_name
from rollcall.replica.facts.moves.state import Missing, Moves
from rollcall.replica.facts.requests import released
from rollcall.replica.facts.requests.state import ERA_ENDED
from rollcall.replica.formats import frames

_OLD_MAGIC, _NEW_MAGIC = b"rollcall ledger 4\n", b"rollcall ledger 5\n"
_SECTIONS = {
    "epoch": "ordered signed generation highest_generation has_settled secret revoked revocations",
    "gaps": "cold rolled_back unvouched",
    "fleet": "gateways expired sources last_source round round_wanted seal_call removed_index changed_index",
    "evidence": "untrusted_registrars untrusted_reaches",
    "moves": "missing converted traced vanished own_exports",
    "operator": (
        "roster attested once_attested written_off sealed releases released spared unheard_at_release "
        "listed_since abandoned abandoned_ports decided decided_terms spoken spoken_floor chores"
    ),
    "requests": "jobs created refused open_terms created_terms refused_terms spent_ids",
    "plans": "runs running",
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
_PROOFS = {"tables": "proofs", "subnets": "subnet_proofs", "sought": "proofs_sought", "subnets_due": "subnets_due"}
_CREATED_FIELDS = 5  # Those that stay.
_DROPPED = "cold_before_advance cold_in_doubt cold_before_loss never_heard added_before_loss own_bindings receipts_from"
_DROPPED_OF_JOBS = "wary heedful revived revived_in rolled_back met_a_vm"
_STOPPED = 6  # The place of `stopped` among the fields of a `Displaced`.


def migrate(old: bytes, moves: Moves) -> bytes:
    counts, packed, *columns = frames.split(memoryview(old)[len(_OLD_MAGIC) :])
    header = msgspec.msgpack.decode(frames.unpack(packed))
    header["proofs"] = {new: header["state"].pop(old) for new, old in _PROOFS.items()}
    header["notes"]["sweeps_from"] = 0 if header["notes"].pop("unswept") else None
    _migrate_moves(header["state"], moves)
    _migrate_state(header["state"])
    header["state"]["evidence"]["proved"] = header["proofs"]["tables"].get("vms", [0])[0]
    del header["notes"]["thorough"], header["notes"]["across"]
    return b"".join([_NEW_MAGIC, *frames.join([counts, frames.pack(msgspec.msgpack.encode(header)), *columns])])


def _migrate_state(state: dict[str, Any]) -> None:
    _complete_map(state)
    _end_jobs(state)
    for name in _DROPPED.split():
        del state[name]
    for source in state["sources"].values():
        del source["tells_intents"]
    state["running"] = [plan for plan, run in state["runs"].items() if run["progress"]["state"] == "running"]
    unrecorded = len(state["created"]) + sum(run["progress"]["done"] for run in state["runs"].values())
    state["deeds"] = {"present": {"dropped": unrecorded}}  # So that no customer's report passes for whole.
    del state["last_calls"], state["slices"], state["choices"]
    state["backup"] = {new: state.pop(old) for new, old in _BACKUP.items()}
    for section, fields in _SECTIONS.items():
        state[section] = {name: state.pop(name) for name in fields.split()}
    _name_the_era(state)


def _migrate_moves(state: dict[str, Any], moves: Moves) -> None:
    """A host has the default `gap_s` until its agent says another."""
    del state["itineraries"], state["bygone"]
    for records in state["map"]["displaced"].values():
        for record in records:
            stopped = record.pop(_STOPPED)
            record[3] |= stopped
            moves.missing |= {thing: Missing(power) for thing, power in stopped.items()}
    state |= {"missing": moves.missing, "converted": moves.converted, "traced": moves.traced}
    for id, source in state["sources"].items():
        del source["last_passage"], source["last_numbered"]
        row = state["map"]["reported_hosts"].get(id)
        if row and row[1] == "hypervisor" and attribute(row, "migrations") != "overlap":
            source["holding"] = [DEFAULT_GAP_S]


def _complete_map(state: dict[str, Any]) -> None:
    """Releases before 0.4.0 noted less of the operator's words. A cable that is gone may have been pulled after the
    roster, and a seal may rest on any host that is retired or attested."""
    known = state["map"]
    if not known.pop("wary"):
        known["excused"] = known["retired"] | {host: state["index"] for host, off in state["attested"].items() if off}
        known["pulled_before_roster"] = {host: [] for host in known["roster_hosts"]}


def _end_jobs(state: dict[str, Any]) -> None:
    """An upgrade is a cold start, so it begins an era. An agent of 0.3.0 began a create without asking for leave."""
    for source in state["sources"].values():
        for order, _, vm, _, intent in source["tasks"]:
            if vm and not intent and "create" in order:
                state["jobs"][vm]["had_leave"] = True
        source["tasks"] = [task for task in source["tasks"] if not task[2]]
    for vm, job in state["jobs"].items():
        job["had_leave"] |= bool(job["doubt"])
        job |= {"phase": "ended", "doubt": ERA_ENDED, "port": released.port_for(vm)}
        ip, proof, volume = job.pop("ip"), job.pop("proof"), job["request"].get("volume")
        job["ips"], job["proofs"] = ([ip], [proof]) if ip else ([], [])
        job["bound_in"], job["exported"] = [(subnet, ip) for subnet in job["bound_in"]], [volume] * job["exported"]
        job["volume_ids"] = list(filter(None, job["volume_ids"] or [volume]))
        for name in _DROPPED_OF_JOBS.split():
            del job[name]
    for record in state["created"].values():
        del record[_CREATED_FIELDS:]
    state["choices"] = {}


def _name_the_era(state: dict[str, Any]) -> None:
    _, _, nonce = state["terms"][-1]  # Of the upgrade's cold start, or of a later term.
    state["gaps"] |= {"era": era_name(nonce), "may_hide_grants": state["epoch"]["signed"] is not None}
    if not state["gaps"]["may_hide_grants"]:
        state["gaps"]["inquiry"] = {"generations": [0], "unheard": [], "spared": 0}
