"""What customers have asked nova to do to their servers.

nova records each request as an action, with its user. One that nova-compute takes by itself has no user.
"""

import math
from collections.abc import Collection
from dataclasses import dataclass, field
from itertools import chain

from rollcall.model.actions import LINK_DOWN
from rollcall.model.handback import Question
from rollcall.model.tables import COLUMNS
from rollcall.openstack.live.databases import LiveDatabases, among

_SLACK_S = 20  # For the clocks of nova's hosts and its database, and for a report's way to the store.
# nova defines the domain anew for these, or removes it. The first may change its host.
MOVING = {
    *("create", "evacuate", "resize", "migrate", "confirmResize", "revertResize", "live-migration"),
    *("shelve", "shelveOffload", "unshelve"),
}
_REBUILDING = {*MOVING, "delete", "restore", "start", "reboot", "rebuild", "rescue", "unrescue", "resume"}
_IN_PLACE = {"start", "reboot", "resume"}  # These bring it back at once, as it was.
_OF_ANY_BUILD = {"cpu_topology", "disks", "features", "video_model"}
_OF_FLAVORS = {*_OF_ANY_BUILD, "vcpus", "ram_mb"}
_OF_IMAGES = {*_OF_ANY_BUILD, "firmware", "machine_type", "scsi_model", "guest_agent", "model", "bus", "device"}
# The fields that each request is meant to change.
_REFITTING = {
    **dict.fromkeys(("resize", "revertResize"), _OF_FLAVORS),
    **dict.fromkeys(("rebuild", "rescue", "unrescue"), _OF_IMAGES),
    "swap_volume": {"protocol", "source", "encryption", "shareable", "disks"},
    "attach_volume": {"protocol", "source", "device", "bus", "readonly", "shareable"},  # After a detachment.
    "attach_interface": {"model", "vif", "mac", "features"},  # Likewise. A passed-through card is among the features.
    "detach_interface": {"features"},
    "extend_volume": {"size_gb"},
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
    # The recent ones since nova last acted by itself, each with how long ago it was last at work.
    requests: list[tuple[str, int]] = field(default_factory=list)
    is_untouched: bool = True  # It has no recent action at all.

    def asked_within(self, seconds: float, oldest_s: float = math.inf) -> list[str]:
        """Returns the actions that were at work in this last while. No slack reaches back beyond `oldest_s`."""
        return [action for action, age_s in self.requests if age_s <= min(seconds + _SLACK_S, oldest_s)]


def read_servers(databases: LiveDatabases, vms: Collection[str], within_s: float, oldest_s: float) -> dict[str, Server]:
    """Returns them with the actions that were at work in this last while, or that still are.

    One that is older than `oldest_s` was made of the lost control plane, so a task that the record has is not its."""
    found, busy, present = {vm: Server() for vm in vms}, set(), set()
    columns = "uuid", "IF(task_state IS NULL, vm_state, '')", "task_state"
    for vm, state, task in databases.select("nova", columns, f"instances WHERE deleted = 0 AND {among('uuid', vms)}"):
        found[vm].state = state
        present.add(vm)
        busy |= {vm} if task else set()
    oldest_s += _SLACK_S
    last = "COALESCE({0}.updated_at, {0}.created_at, '1970-01-01')".format
    # A nova-compute that takes up a task as it starts adds an event to the last action, and leaves that as it was.
    times = last("a"), f"(SELECT MAX({last('e')}) FROM instance_actions_events e WHERE action_id = a.id)"
    ages = (f"TIMESTAMPDIFF(SECOND, {each}, UTC_TIMESTAMP())" for each in times)
    source = f"instance_actions a WHERE {among('instance_uuid', vms)} ORDER BY id"
    actions = databases.select("nova", ["instance_uuid", "action", "user_id", *ages], source)
    latest = {row[0]: row for row in actions}
    for row in actions:
        vm, action, user, idle_s, event_s = row
        if (age_s := int(idle_s)) <= oldest_s:
            age_s = 0 if vm in busy and row is latest[vm] else min(age_s, int(event_s or age_s))
        if age_s <= within_s + _SLACK_S:
            found[vm].requests = [*found[vm].requests, (action, age_s)] if user else []
            found[vm].is_untouched = False
    for vm in found.keys() - present:  # nova destroys such a guest with no action of its own.
        found[vm].requests = [each for each in found[vm].requests if each[0] == "delete"]
    # The API deletes a server on a host that is down with no action. Only a request sets this.
    source = f"instance_mappings WHERE queued_for_delete AND {among('instance_uuid', vms)}"
    for (vm,) in databases.select("nova_api", ["instance_uuid"], source):
        found[vm].requests.append(("delete", 0))
    return found


def columns_changed(question: Question) -> set[str]:
    """Returns those of its fields that are more than attributes."""
    return {*COLUMNS[question.table], LINK_DOWN}.intersection(question.fields)


def are_meant_for(actions: Collection[str], question: Question) -> bool:
    """Returns whether these requests leave the thing so. Any other difference has come from the VM's record."""
    if question.change == "changed":
        return "delete" in actions or set(question.fields) <= {*chain(*(_REFITTING.get(each, ()) for each in actions))}
    return any(_brings_or_takes(action, question) for action in actions)


def _brings_or_takes(action: str, question: Question) -> bool:
    if question.table == "vms":
        return action in _REBUILDING - _IN_PLACE
    if action in ("rescue", "unrescue"):  # A VM in rescue may lack its volumes.
        return question.table in _OF_VOLUMES and question.change == ("gone" if action == "rescue" else "created")
    kind = "gone" if action.startswith("detach") else "created"
    is_that_way = question.change == kind or action in ("swap_volume", "extend_volume", "delete")
    return is_that_way and (action == "delete" or question.table in (_DEVICES | _CARDS).get(action, ()))


def explains(action: str, question: Question) -> bool:
    """Returns whether nova makes such a change of a VM's things when it is asked for this."""
    table, columns = question.table, columns_changed(question)
    if action in _REBUILDING or table in (_DEVICES | _CARDS).get(action, ()):
        return True
    powers = (_POWERS | _POWERS_IN_A_COPY).get(action, ())
    if question.change != "changed":
        return "stopped" in powers and table in ("exports", "ips")
    if table == "vms" and (powers or action in _DEVICES | _CARDS):
        columns -= {"name", "project"} if action in _CARDS else set()  # nova writes the domain's metadata anew.
        return not columns or (columns == {"power"} and question.row["power"] in powers)
    return "stopped" in powers and not columns
