"""An incident whose hand-back a command serves, for a control plane that does what each test says."""

from concurrent.futures import Future
from types import SimpleNamespace

from rollcall.client.control_plane import Forecast, Liaison
from rollcall.model.errors import BadInput, Refused
from rollcall.model.views import Problem
from tests.handback.incident import Incident


class Plane:
    kind = "script"

    def __init__(self):
        self.closed, self.silent, self.requested, self.questions = set(), set(), set(), []
        self.is_down, self.has_started, self.windows = False, True, []
        self.meant = set()  # The VMs that a request was meant to leave otherwise.
        self.harms, self.occupied, self.done, self.needs_start = {}, set(), set(), set()  # Of hosts.

    def _reach(self):
        if self.is_down:
            raise BadInput("it is down")

    def begin(self):
        self._reach()

    def close(self, hosts):
        self._reach()
        self.closed |= set(hosts)

    def keep_closed(self):
        self._reach()

    def open(self, hosts):
        self._reach()
        self.closed -= set(hosts)

    def unstarted(self):
        return ["it has not started"] * (not self.has_started)

    def unready(self):
        return []

    def foresee(self, duties, batch, store):
        self._reach()
        hosts = batch.daemons.keys()
        harms = {host: self.harms[host] for host in hosts & self.harms.keys()}
        return Forecast(harms, sorted(hosts & self.occupied), bool(hosts & self.needs_start))

    def idle(self, duties, attempt):
        self._reach()
        return sorted(self.silent.intersection(attempt.daemons))

    def has_done_first_round(self, duties, attempt):
        return self.done >= attempt.daemons.keys()

    def asked_for(self, duties):
        self._reach()
        self.questions += duties.questions
        self.windows += map(duties.within_s, duties.questions)
        return {each.id for each in duties.questions if (self.meant if each.lasts else self.requested) & {*each.vms}}


class Served(Incident):
    """The liaison must be given the desk's clock."""

    liaison = None

    def start_command(self, plane, require_stamps=bool):
        def submit(function, *arguments):
            done = Future()
            try:
                done.set_result(function(*arguments))
            except BadInput as error:
                done.set_exception(error)
            return done

        def decide(what):
            if isinstance(answer := self.decide(what), Problem):
                raise Refused(answer.message)

        self.plane, self.said = plane, []
        self.client, self.pool = SimpleNamespace(decide=decide), SimpleNamespace(submit=submit)
        self.liaison = plane and Liaison(self.client, plane, self.pool, self.said.append, require_stamps)

    def work(self, seconds):
        for _ in range(seconds):
            super().work(1)
            if self.liaison and self.progress.stage == "releasing":
                self.liaison.serve(self.progress.duties)
