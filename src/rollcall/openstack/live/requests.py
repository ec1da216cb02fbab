"""What customers have asked nova to do to their servers.

nova records each request as an action, with its user. One that nova-compute takes by itself has no user.
"""

from collections.abc import Collection
from dataclasses import dataclass, field

from rollcall.model.actions import LINK_DOWN
from rollcall.model.handback import Question
from rollcall.model.tables import COLUMNS
from rollcall.openstack.live.databases import LiveDatabases, among

_SKEW_S = 5  # Between the clocks of nova's hosts and its database's.
# nova defines the domain anew for these, here or on another host, or removes it.
_REBUILDING = {
    *("create", "delete", "restore", "start", "reboot", "rebuild", "evacuate", "rescue", "unrescue", "resume"),
    *("resize", "migrate", "confirmResize", "revertResize", "live-migration", "shelve", "shelveOffload", "unshelve"),
}
_POWERS = {"stop": ("stopped",), "suspend": ("stopped",), "pause": ("paused",), "unpause": ("running",)}
_POWERS_IN_A_COPY = dict.fromkeys(
    ("createImage", "createBackup", "trigger_crash_dump"), ("running", "paused", "stopped")
)
_OF_VOLUMES, _OF_CARDS = ("attachments", "exports", "volumes"), ("ports", "ips")
_DEVICES = dict.fromkeys(("attach_volume", "detach_volume", "extend_volume", "swap_volume"), _OF_VOLUMES)
_CARDS = dict.fromkeys(("attach_interface", "detach_interface"), _OF_CARDS)


@dataclass
class Server:
    """What nova has of one VM."""

    state: str = ""  # Empty if it is deleted, or busy with a task.
    requests: list[str] = field(default_factory=list)  # The recent ones, since nova last acted by itself.
    is_untouched: bool = True  # It has no recent action at all.


def read_servers(databases: LiveDatabases, vms: Collection[str], within_s: float) -> dict[str, Server]:
    """Returns them with the actions that were at work in this last while, or that still are."""
    found, busy, present = {vm: Server() for vm in vms}, set(), set()
    columns = "uuid", "IF(task_state IS NULL, vm_state, '')", "task_state"
    for vm, state, task in databases.select("nova", columns, f"instances WHERE deleted = 0 AND {among('uuid', vms)}"):
        found[vm].state = state
        present.add(vm)
        busy |= {vm} if task else set()
    is_recent = f"COALESCE(updated_at, created_at) >= UTC_TIMESTAMP() - INTERVAL {round(within_s) + _SKEW_S} SECOND"
    source = f"instance_actions WHERE {among('instance_uuid', vms)} ORDER BY id"
    actions = databases.select("nova", ["instance_uuid", "action", "user_id", is_recent], source)
    latest = {row[0]: row for row in actions}
    for row in actions:
        vm, action, user, recent = row
        if recent == "1" or (vm in busy and row is latest[vm]):
            found[vm].requests = [*found[vm].requests, action] if user else []
            found[vm].is_untouched = False
    for vm in found.keys() - present:  # nova destroys such a guest with no action of its own.
        found[vm].requests = [action for action in found[vm].requests if action == "delete"]
    # The API deletes a server on a host that is down with no action. Only a request sets this.
    source = f"instance_mappings WHERE queued_for_delete AND {among('instance_uuid', vms)}"
    for (vm,) in databases.select("nova_api", ["instance_uuid"], source):
        found[vm].requests.append("delete")
    return found


def columns_changed(question: Question) -> set[str]:
    """Returns those of its fields that are more than attributes."""
    return {*COLUMNS[question.table], LINK_DOWN}.intersection(question.fields)


def explains(action: str, question: Question) -> bool:
    """Returns whether nova makes such a change of a VM's things when it is asked for this."""
    table, columns = question.table, columns_changed(question)
    if action in _REBUILDING or table in (_DEVICES | _CARDS).get(action, ()):
        return True
    powers = (_POWERS | _POWERS_IN_A_COPY).get(action, ())
    if question.change != "changed":
        return "stopped" in powers and table in ("exports", "ips")
    if table == "vms" and (powers or action in _DEVICES | _CARDS):
        return not columns or (columns == {"power"} and question.row["power"] in powers)
    return "stopped" in powers and not columns
