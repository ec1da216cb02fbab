"""The steps from the loss to standby. Whether one is due is read from the store, so any machine can go on."""

import time
from collections import Counter
from collections.abc import Callable
from contextlib import nullcontext
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

from rollcall.backup.openstack.dump.conversion import OVN_HOST
from rollcall.cli.common import Exit, print_table, say
from rollcall.cli.overview import print_queue
from rollcall.cli.recover.board import Board
from rollcall.cli.recover.databases import Database, option
from rollcall.cli.recover.operator import Answers, Commands, Word
from rollcall.client import Client, first_readings
from rollcall.client.calls import SURVEY_S
from rollcall.client.plans import PlanFile
from rollcall.client.standby import written_at
from rollcall.model.errors import Refused, RollcallError
from rollcall.model.recovery import NAME_THE_DAEMON
from rollcall.model.requests import Goal, QueueQuery, StepName
from rollcall.model.views import QueuePage, Status
from rollcall.openstack.ovn.copy import QUIET_S

HOLD_PLAN = Path("hold.json")
_COPYING = (
    "Waiting for the copy of OVN's database to end. If `ovsdb-client backup` has failed, run it again now. "
    f"After {QUIET_S / 60:.0f} minutes in which the file does not grow, it is refused."
)
_RELEASE_STAGES = ("releasing", "stopped", "released")


@dataclass(frozen=True)
class Step:
    name: StepName
    waits_for: Callable[[], str]  # Empty once it is done, or if it is not needed.
    take: Callable[[], None]


@dataclass
class Night:
    client: Client
    commands: Commands
    answers: Answers
    board: Board
    database: Database
    backups: list[Path]
    map: Path | None
    roster: Path | None
    to_hand_back: list[Word]  # Further options of that command.
    control_plane: str
    offers_seal: bool
    _queue: QueuePage | None = None  # As of the last step. A large cloud's takes seconds to survey.
    _held: set[str] = field(default_factory=set)  # The hosts of this run's plans.
    _vouched_for: set[str] = field(default_factory=set)  # The hosts that the operator has said are all.
    _answered: set[str] = field(default_factory=set)  # The steps that leave no trace in the store.

    def steps(self) -> list[Step]:
        is_written = cache(self._is_written)

        def early(waits_for: Callable[[], str]) -> Callable[[], str]:
            return lambda: "" if is_written() else waits_for()

        return [
            Step("fence", self._unfenced, self._fence),
            Step("hold", self._unheld, self._hold),  # A dark host may return at any time before the release.
            Step("hold", early(self._unknown_daemons), self._require_no_daemons),
            Step("hosts", early(self._unread), self._await_ovn),  # It may name further hosts.
            Step("hosts", early(self._unlisted), self._confirm_hosts),
            Step("seal", early(self._unsealed), self._seal),
            Step("queue", early(self._undecided), self._work_the_queue),
            Step("write", early(lambda: "It has yet to be written."), self._write),
            Step("place", self._unplaced, self.database.put_in_place),
            Step("release", self._unreleased, self._release),
        ]

    def has_ended(self) -> bool:
        """Returns whether the last incident was handed back, and no backup has come since."""
        return self.client.status(allow_stale=False).handback == "done"

    def due(self) -> tuple[Step, str]:
        """Returns the first step that is not done, and what it waits for. The release is due until the end."""
        return next((step, why) for step in self.steps() if (why := step.waits_for()))

    def go_through(self) -> None:
        """Takes every step that is due. An earlier one can be due again, as when a host joins late."""

        def take_until(name: StepName) -> None:
            order = [step.name for step in self.steps()]
            while order.index((found := self.due())[0].name) < order.index(name):
                self.board.begin(found[0].name, found[1])
                found[0].take()
                self._queue = None

        if not (self.client.handback().in_incident or self._is_released()):
            self._require_the_loss()
        self.client.timeout_s = SURVEY_S  # There is a quorum, so a long wait means a large cloud.
        self.database.resume()
        with nullcontext() if self._is_written() else self.database.preparing(self.board):
            take_until("hosts")
            with self.database.once_held(self.board):
                take_until("place")
        take_until("release")
        self.board.begin("release", self._unreleased())
        self._release()

    def _is_released(self) -> bool:
        return self.client.handback().stage in _RELEASE_STAGES

    def _is_written(self) -> bool:
        return self._is_released() or (self.client.handback().in_incident and self.database.is_written())

    def _surveyed(self) -> QueuePage:
        if self._queue is None:
            self._queue = self.client.queue_page(QueueQuery(limit=100_000))
        return self._queue

    def _items(self, *causes: str) -> int:
        """Returns how many the queue has, of these causes or of any. Each conflict of a group counts."""
        return sum(item.count for item in self._surveyed().items if item.cause in causes or not causes)

    def _require_the_loss(self) -> None:
        question = (
            "This fences every controller, so that none can change the cloud until the end. "
            f"It leads to {self.database.name}. Is the database lost?"
        )
        if not self.answers.agrees("lost", question):
            raise Refused("Nothing was changed.", code="not-confirmed")

    def _unfenced(self) -> str:
        if self._is_released():
            return ""
        status = self.client.status(allow_stale=False)
        if status.phase in ("empty", "observing", "standby"):
            return "No rebuild has been ordered."
        if "fence" not in self._answered and (not status.settled or status.backup_foreign) and not self._is_written():
            return "The rebuild has not settled."
        return "Some hosts obey only a freshly signed generation." * self._needs_renewal(status)

    def _needs_renewal(self, status: Status) -> bool:
        return bool(status.awaiting_renewal) and "renew" not in self._answered

    def _fence(self) -> None:
        status = self.client.status(allow_stale=False)
        if self._needs_renewal(status) and status.phase != "standby":
            self._answered.add("renew")
            return self.commands.run("epoch", "renew")
        options = option("--roster", self.roster)
        reading = [*option("--backup", *self.backups), *option("--map", self.map)]
        if status.phase != "standby":
            options += reading
        elif self.backups and written_at(self.backups, takes_any_dump=bool(self.map)) > status.backup_taken_at:
            self.commands.run("standby", *reading)  # Which checks it against last night's.
        self.commands.run("rebuild", *options)
        first_readings.wait(self.client, self.board.doing, self.database.is_copying, but={OVN_HOST})
        self._answered.add("fence")
        return None

    def _unread(self) -> str:
        """OVN's agent takes much the longest, so the daemons are held meanwhile."""
        is_due = "ovn" not in self._answered and OVN_HOST in first_readings.unread_hosts(self.client)
        return "OVN's agent is still reading its database." * is_due

    def _await_ovn(self) -> None:
        first_readings.wait(self.client, self.board.doing, self.database.is_copying)
        self._answered.add("ovn")

    def _unlisted(self) -> str:
        return "Nothing says that the list of hosts is whole." * self.client.status(allow_stale=False).needs_roster

    def _confirm_hosts(self) -> None:
        self._once("hosts")
        if self.roster:
            return self.commands.run("roster", "confirm", self.roster.absolute())
        if self._vouched_for != {host.host for host in self.client.hosts()}:
            self._ask_for_the_hosts()
        return self.commands.run("roster", "confirm")

    def _ask_for_the_hosts(self) -> None:
        hosts = self.client.hosts()
        racks = Counter((host.rack, host.status == "silent") for host in hosts)
        rows = ([rack, racks[rack, False], racks[rack, True]] for rack in sorted({rack for rack, _ in racks}))
        print_table(["rack", "answering", "silent"], rows, stderr=True)
        question = f"`rollcall hosts` lists {racks.total():,} in all. Is that every host that stands in the racks?"
        if not self.answers.agrees("hosts", question, str(racks.total())):
            next_step = "Start the agent of each that is missing, or add --roster with a hosts.csv that has them all."
            raise Refused("The list of hosts is not confirmed.", code="not-confirmed", next_step=next_step)
        self._vouched_for = {host.host for host in hosts}

    def _once(self, name: str) -> None:
        """Ends the recovery if a step that has been taken is still due."""
        if name in self._answered:
            raise RollcallError("That step was taken, but is due again.", next_step="See `rollcall queue`.")
        self._answered.add(name)

    def _unheld(self) -> str:
        if self._is_released():
            return ""
        try:
            hosts = {step.host for step in self.client.draft(Goal(goal="hold")).steps}
        except Refused as error:
            if error.code != "nothing-to-do":
                raise
            return ""
        return f"Hosts on which one could still act: {len(hosts):,}." * bool(hosts - self._held)

    def _hold(self) -> None:
        HOLD_PLAN.unlink(missing_ok=True)
        self.commands.run("plan", "hold", f"--out={HOLD_PLAN}", tolerated=Exit.REFUSED)
        if not HOLD_PLAN.exists():
            if self._unheld():
                raise Refused("No hold could be drafted.", code="step-failed", next_step="Run this again.")
            return  # A warrant has held them meanwhile.
        steps = PlanFile.load(HOLD_PLAN).plan.steps
        if lacking := self.client.recovery().without_daemons:
            say(f"Hypervisors on which no old daemon is known: {lacking:,}. {NAME_THE_DAEMON}", bold=True, stderr=True)
        count = self.answers.given("hold", f"Sign the plan in {HOLD_PLAN}, as shown above?", str(len(steps)))
        with nullcontext() if count else self.board.asking(f"Sign the plan, which has {len(steps):,} steps?"):
            self.commands.run("approve", HOLD_PLAN, *option("--count", count))
        self._held |= {step.host for step in steps}
        with self.commands.run_beside("apply", HOLD_PLAN, "--why=the database is being recovered"):
            can_ask = not (self.roster or self._vouched_for or self._is_written() or self._unread())
            if can_ask and (why := self._unlisted()):
                with self.board.beside("The old daemons are being held."):
                    self.board.begin("hosts", why)
                    self._ask_for_the_hosts()

    def _unknown_daemons(self) -> str:
        if "daemons" in self._answered or not self.client.recovery().knows_no_daemon:
            self._answered.add("daemons")
            return ""
        return "No agent knows of one on any hypervisor."

    def _require_no_daemons(self) -> None:
        question = f"Nothing is held on any hypervisor. {NAME_THE_DAEMON} Is there none, or have you stopped each?"
        if not self.answers.agrees("daemons", question):
            next_step = "Keep the database away from them. Set `legacy`, restart those agents, and run this again."
            raise Refused("The old daemons are not held.", code="not-confirmed", next_step=next_step)
        self._answered.add("daemons")

    def _unsealed(self) -> str:
        if self._answered & {"seal", "queue"} or self.client.handback().stage != "open":
            return ""
        is_offered = self.offers_seal and not self._is_too_late_to_seal()
        is_due = is_offered or self._items("unfiltered", "retired-registrar")
        return "A silent host blocks each subnet that has neither a registrar nor a seal." * bool(is_due)

    def _is_too_late_to_seal(self) -> bool:
        """Returns whether silent hosts block every subnet already, so that a seal could only fail."""
        silent = self.client.status(allow_stale=False).hosts.get("silent")
        return bool(silent) and set(self._subnet_states()) == {"blocked"}

    def _subnet_states(self) -> Counter[str]:
        return Counter(each.state for each in self.client.scopes() if each.scope.startswith("subnet:"))

    def _seal(self) -> None:
        question = (
            "A seal makes Rollcall a subnet's only allocator. Is it true that nothing else gives out addresses now, "
            "and that no guest uses one that no report or record names?"
        )
        if self.answers.agrees("seal", question):
            self.commands.run("seal", "--all", tolerated=Exit.FAILED)
        self._answered.add("seal")

    def _undecided(self) -> str:
        if "queue" in self._answered or self.client.handback().stage != "open":
            return ""
        is_due = self._items() or self.database.asks_before_closing
        return f"Items in the queue: {self._items():,}." * bool(is_due)

    def _work_the_queue(self) -> None:
        status = self.client.status(allow_stale=False)
        self.commands.show("queue", printing=lambda: print_queue(status, self._surveyed()))
        question = "What is still in doubt stays `unknown`. Close provisioning now, and go on with the queue as it is?"
        question = self._closed_subnets() + question
        if not self.answers.agrees("queue", question, str(self._items())):
            next_step = "Provision and work through `rollcall queue` for as long as you like. Then run this again."
            raise Refused("Provisioning stays open.", code="not-confirmed", next_step=next_step)
        self._answered.add("queue")

    def _closed_subnets(self) -> str:
        """Returns a warning if some would give out no address. This is the last chance to add a range."""
        if self.database.northbound or not self._items():
            return ""
        states = self._subnet_states()
        return (
            f"Subnets that cannot prove an address free, and so will give out none: {states['blocked']:,} of "
            f"{states.total():,}. To make VMs there, say no, and first work through the queue or add a range that "
            "was never used, with `rollcall subnet add`. "
        ) * bool(states["blocked"])

    def _write(self) -> None:
        if self.database.is_copying():
            self.board.doing(_COPYING)
            while self.database.is_copying():
                time.sleep(0.1)
            self.board.doing("The copy has ended.")
        self.database.write()

    def _unplaced(self) -> str:
        return "" if self._is_released() or self.database.is_in_place() else "The database does not show it yet."

    def _unreleased(self) -> str:
        if stop := (progress := self.client.handback()).stop:
            return f"The hand-back has stopped: {stop.why}."
        if progress.stage == "releasing":
            return "It is under way."
        return "Some hosts stay held." if progress.stage == "released" else "No daemon has been released."

    def _release(self) -> None:
        progress, options = self.client.handback(), list(self.to_hand_back)
        if progress.stop:
            for line in progress.stop.evidence:
                say(f"  {line}", stderr=True)
            if not self.answers.agrees("again", "Has the cause been mended?"):
                raise Refused("The hand-back stays stopped.", code="not-confirmed")
            options.append("--again")
        if progress.stage != "releasing" or progress.control_plane:
            options += option("--control-plane", self.control_plane)
        if progress.stage != "releasing":  # One that is under way needs no repair, which may be on another machine.
            options += self.database.evidence()
        self.commands.run("handback", *options, meanwhile=self.board.show_time_left)
        if not self.has_ended():
            next_step = "Mend or accept what holds the hosts above, and run this again."
            raise RollcallError("The incident is still open.", code="not-handed-back", next_step=next_step)
        self.database.stand_by()
