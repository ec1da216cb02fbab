"""What an agent needs from its machine. Real and simulated machines differ only here."""

from typing import Final, Literal, NamedTuple, Protocol

import msgspec

from rollcall.model.signed import Action
from rollcall.model.tables import Tables

Why = Literal["", "migrated", "deleted", "detached"]
FREEING = ("deleted", "detached")  # What left for one of these causes is on its way to no host.


DEFAULT_GAP_S = 300.0  # Of a hypervisor that says nothing else. See `Scan.gap_s`.
MAX_GAP_S = 86_400.0

# An agent puts this in its `hosts` row, as `report_format`. It rises when a row's silence on something comes to mean
# that the machine lacks it. 0.4.0 and earlier give none.
REPORT_FORMAT = "2"
# The processes of neutron's server. Under OVN they change every host's network, with no agent in between.
SERVER_ROLE = "neutron-server"  # Among the `roles` of the backup's hosts that run them.
SCRIPT_HOLDS = "script_holds"  # In the row of a host whose script can hold and release daemons.
AGENT_VERSION = "agent_version"  # Likewise: its agent's release. 0.6.0 and earlier give none.
POLLED = "polled"  # Likewise, of a storage node: a script does not list the exports that came and went between scans.
ONLY_STORES = "only_stores"  # Likewise: none of its sources can report an address, and it has no daemon but cinder's.
UNHOLDABLE = "unholdable"  # Likewise: the daemons that a script reports, and that nothing there can hold.
DAEMONS_FAULT = "daemons_fault"  # Likewise: why its running daemons could not be held, or started anew afterwards.
CALLS = "calls"  # Likewise: the addresses of the libvirts to which held daemons other than OpenStack's were connected.
RESTARTING = "restarting"  # Likewise: the free daemons that have no process, and are about to be started.
REREADING = "rereading"  # Likewise: how many of its readings are still from before an operator's last roll call.
UNWITNESSED = "unwitnessed"  # Likewise: the networks, or `*`, of the ports for which it says `needs_witness`.
TUNNEL_ENDS = "tunnel_ends"  # An attribute of a link to a chassis: the addresses by which tunnels reach that.
MACHINE = "machine"  # Likewise: the same for the agents that share their processes.
# Likewise, unless nova runs free: the VMs whose folder it has set aside as `UUID_resize`, on any host that shares them.
RESIZING: Final = "resizing"
ANY_VM = "*"  # This is among them if the folders cannot be listed.
ERASED: Final = "erased"  # Likewise: the stopped VMs whose folder has gone, as when nova has begun to delete one.
# Likewise, where neutron's server has its settings: the DNS servers that OVN names by default, or `NO_DNS`.
DEFAULT_DNS: Final = "default_dns"
NO_DNS = "none"
NORTHBOUND = "northbound"  # In the row of a host that reads OVN's northbound database: its digest.
UP = "up"  # In that host's rows of a port's addresses: whether OVN has the port up.
# In a stopped VM's row: its guest shut down, with nothing having asked it to. Or it may have been asked.
STOPPED_BY, BY_ITSELF, ORDERLY = "stopped_by", "guest", "shutdown"
TRANSIENT = "transient"  # In such a row that a change adds and removes: the machine keeps no VM that does not run.
NEUTRON_API = "neutron-api"
NEUTRON_SERVERS = (
    *("neutron-server", NEUTRON_API, "neutron-rpc-server", "neutron-periodic-workers"),
    *("neutron-ovn-maintenance-worker", "neutron-ovn-db-sync-util"),
)
SHUT_GATE = (
    "rollcall-shut"  # The name of `rollcall neutron-gate`'s process, for as long as its neutron can only read OVN.
)


class Change(msgspec.Struct, frozen=True):
    """One atomic step of the data plane. `removed` applies before `added`."""

    removed: Tables = {}
    added: Tables = {}
    why: Why = ""
    migration: str = ""  # Its id, on the departure and on the arrival, if the machine knows it.
    destination: str = ""  # On a departure: the name or alias of the host that it went to.
    age_s: float = 0  # It happened at least this long before the scan ended.


class Queued(NamedTuple):
    """An order that the machine has taken, and may yet carry out."""

    action: str
    rows: Tables


class Scan(msgspec.Struct, frozen=True):
    """A whole, successful look at the machine. Rows are canonical (`make_row`) and name this host."""

    # Everything on the machine, its own `hosts` row included. The first scan, and the first after a failure, must
    # have it. Later, None means: the previous scan with `changes` applied.
    whole: Tables | None
    # What happened since the previous scan, in order (for a first scan: as far back as the machine can tell).
    # Beside `whole` it only adds causes, and rows that came and went.
    changes: list[Change] = []
    lost_events: bool = False  # Something may have come and gone unseen, so a new baseline is needed.
    legacy: list[str] = []  # Old management daemons that could still act here. The host is fenced only if none.
    # The longest time from a VM's leaving this host until it is on one whose scans show it, or tell of its visit.
    gap_s: float = 0
    recalls_s: float = 0  # After a start or a failed scan, `changes` has every departure of this last while.
    unwatched: bool = False  # It has come so long after the previous scan that it counts as one after a failure.
    maybe_left: list[Change] = []  # Changes that were told before, and that may have happened once more.
    rests_s: float = 0  # The next scan is put off by this much, since this one was slow.
    queued: list[Queued] | None = None  # All of them, whichever agent gave them. None: the machine cannot tell.
    sources: str = "its own"  # Names the sources that were asked for those. Other sources may have other queues.
    gap_is_assumed: bool = False  # `gap_s` is only a default, and so nobody's word.
    journal_s: float | None = None  # A journal of exports goes back only so far, which is short of the previous scan.


class Blind(Exception):
    """The machine cannot be read in full. The text says why."""


class StillReading(Blind):
    """The scan has used all its time, and has got further. So the next one need not wait."""


class ActionFailed(Exception):
    """The action changed nothing, and never will. Any other exception leaves the outcome to the next scan."""


class HalfDone(Exception):
    """The action may have left undone a part that no scan shows, such as a saved definition. So it is uncertain."""


# An actuator raises `TimeoutError` for a change that it has asked for, and that may yet happen. Unless the next scan
# shows the change, the outcome's reason begins with this.
UNCERTAIN = "uncertain: "
# Of a create that broke off for good. Only the store can tell that its VM has not gone to another host.
NO_TRACE = f"{UNCERTAIN}it left nothing here, and "

# Attributes of a `vms` row, on machines that say `migrations=overlap`. The machine sets the first on a VM that a create
# defined and never started. The agent sets the second on a create that may have been begun before: to `start` if only
# that is left to do, or else to `make`. The machine must then make it only if it can prove that it never ran. So
# that it can, an actuator may have `expect(vm)`, which the agent calls before it asks leave for a VM's first create.
UNSTARTED, AGAIN = "unstarted", "again"


class Collector(Protocol):
    # True if calls may be slow or hang. The agent then runs them, and the actuator's, in a thread under a deadline.
    blocking: bool

    def stale(self) -> bool:
        """Whether a scan is due. Asked about once a second, so it must be cheap, and it never blocks.

        A collector that may say no for some time after a change gives that time as `unnoticed_s`.
        """

    def scan(self) -> Scan:
        """Read the machine now, or raise `Blind`.

        A collector that keeps some readings from earlier scans has `reread()`, which never blocks. After that, a scan
        either has none from before, or counts those that are left in its host's `REREADING`.
        """


class Actuator(Protocol):
    def act(self, action: Action, rows: Tables) -> None:
        """Do it, without judging: the guards have run. Return once a scan would show it.

        `create`, `bind` and `export` add `rows`. For the others `rows` is `rollcall.model.actions.subject`.
        """
