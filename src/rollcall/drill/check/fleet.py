"""Who could be heard when, and so how stale the store may rightly be.

The checker cannot see inside the store, so every question has two answers: what *may* be so, and what *surely* is.
"""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from itertools import accumulate

import numpy as np

from rollcall.drill.check.files import Files, Ints, Record

Span = tuple[float, float]

LAG_S = 10.0  # How far an answer may trail a change, a fault or a repair.
SLACK_S = 0.25  # How late the drill may play an event without recording it.
ELECTION_S = 5.0  # Allowed for an election only when no request shows when it ended.
BAD_DISKS = 3  # All of three replicas, or a majority of five.
NEVER = math.inf
END = 1e7  # When the export is taken: so long after the last event that no lag is left.
_REPAIRS = {"heal": "cut", "unblind": "blind", "start_agent": "kill_agent"}


@dataclass
class Act:
    """One operator command."""

    args: list[str]
    at: float
    done: float
    exit: int
    printed: str = ""

    @property
    def ok(self) -> bool:
        return not self.exit

    @property
    def refused(self) -> bool:
        """The store said that nothing was changed."""
        return self.exit == 3 or self.sealed_nothing

    @property
    def sealed_nothing(self) -> bool:
        """It asked for every subnet that qualifies, and was told that none did. A crash also exits with 1."""
        is_told = any(words in self.printed for words in ("Nothing was sealed", "Sealed 0 subnets"))
        return self.exit == 1 and self.args[0] == "seal" and "--all" in self.args and is_told


@dataclass(eq=False)
class Host:
    name: str
    kind: str = ""
    rack: str = ""
    expected: bool = False  # The store surely knows that it exists, without hearing from it.
    listed_in: str | None = None  # Its rack in the backup, if that lists it.
    unsure: frozenset[str] = frozenset()  # The tables of which it says that it may hold more than it reports.
    lapses: list[Span] = field(default_factory=list)  # Its agent may have missed what came and went.
    down: list[Span] = field(default_factory=list)  # It surely could not be heard.
    bridged: list[Span] = field(default_factory=list)  # Cuts that its connection may have outlived.
    dead: list[Span] = field(default_factory=list)  # Its agent surely was not running.
    troubled: list[Span] = field(default_factory=list)  # It was down, or slow, or about to be.
    vouched: list[Span] = field(default_factory=list)  # An operator attested or retired it.
    retired: list[Act] = field(default_factory=list)  # The commands that may have made the store drop its rows.
    silent: list[Span] = field(default_factory=list)  # It was down, and not merely blind.
    delay: float = 0
    gap_s: float = 0
    dials: float = 0  # It cannot have connected before this.
    always_connected: bool = True  # Its agent was never cut off, killed or paused.
    forgets: bool = False  # Its agent was started with an empty or old disk.
    vouched_by_name: bool = False
    tops_rack: bool = False  # It has a cable to a hypervisor of its own rack that answers.
    cloned: bool = False  # Two agents have its identity.
    cabled_to: list["Host"] = field(default_factory=list)  # Switches that can tell its rack.

    @cached_property
    def up(self) -> list[Span]:
        return _between(self.down)

    @cached_property
    def steady(self) -> list[Span]:
        return _between(self.troubled)

    def up_during(self, start: float, end: float) -> bool:
        return start <= end and any(a <= end and start <= b for a, b in self.up)

    def may_have_told(self, start: float, end: float, by: float) -> bool:
        """A report written in that span may have arrived `by` then. TCP sends again what a short cut swallowed."""
        written = [(max(start, a), min(end, b)) for a, b in self.bridged if b <= by]
        late = any(a <= b and not any(c < a and b < d for c, d in self.dead) for a, b in written)
        return late or self.up_during(start, min(end, by))

    def vouched_during(self, start: float, end: float) -> bool:
        return any(a <= end and start <= b for a, b in self.vouched)

    @cached_property
    def fate(self) -> tuple[object, ...]:
        """Hosts with the same fate are judged alike."""
        spans = self.troubled, self.vouched, self.silent if self.retired else (), [act.at for act in self.retired]
        known = self.expected, self.listed_in is None, self.vouched_by_name
        return (
            self.kind,
            *known,
            self.cloned,
            self.delay,
            self.unsure,
            bool(self.vouched) and self.gap_s,
            *map(tuple, spans),
        )


def one_of_each_fate(hosts: list[Host]) -> list[Host]:
    return list({host.fate: host for host in hosts}.values())


def _between(spans: list[Span]) -> list[Span]:
    gaps, start = [], 0.0
    for a, b in sorted(spans):
        if a > start:
            gaps.append((start, a))
        start = max(start, b)
    return gaps if start == NEVER else [*gaps, (start, NEVER)]


class Fleet:
    def __init__(self, files: Files) -> None:
        self.files = files
        settled = files.timings.get("settled_s")
        self.settled: float = END - 2 * LAG_S if settled is None else settled
        self._played: dict[int, float] = {record["line"]: record["at"] for record in files.played}
        self.hosts: dict[str, Host] = {}
        self._aliases: dict[str, Host] = {}
        self.agents = [row["host"] for row in files.live["hosts"].rows()]
        self.acts = self._acts()
        self.advances = [act for act in self.acts if act.ok and act.args[:2] == ["epoch", "advance"]]
        self._list_hosts()
        self._play_agent_faults()
        self._vouch()
        self.strays: list[Host] = []  # Only a witness names them, so the store may not know their racks.
        self.newcomers = self._find_newcomers()  # The backup lacks them, and they may connect without saying a rack.
        self._hear_witnesses()
        for host in self.newcomers:
            host.expected |= host.always_connected
        self.racks: dict[str, list[Host]] = defaultdict(list)
        for host in self.hosts.values():
            self.racks[host.rack].append(host)
        self.moved = self._find_moved()  # The backup has them in another rack, and they may not have said otherwise.
        self.shocks: list[Span] = []  # Replica and gateway faults: agents may lose their connections.
        self.outages: list[Span] = []  # The store may have had no quorum.
        self.stalls: set[Span] = set()  # The outages in which disks hung.
        self._play_replica_faults()
        self.restarts: list[float] = []  # For each rollback: the restored store answers nothing before this.
        self.rollbacks = self._find_rollbacks()
        self._suspensions = self.rollbacks + self._find_early_advances()

    def host(self, name: str) -> Host:
        known = self.hosts.get(name) or self._aliases.get(name)
        return known or Host(name, down=[(0, NEVER)], troubled=[(0, NEVER)])

    @cached_property
    def fate_codes(self) -> Ints:
        """By the number of a host's name, a number that is equal for hosts with the same fate."""
        fates: dict[object, int] = {}
        names = self.files.live["hosts"].words["host"].texts
        return np.array([fates.setdefault(self.host(name).fate, len(fates)) for name in names])

    def played(self, line: int) -> float:
        """When the drill saw that event done, if it says so. Good for ordering events, but not against answers."""
        return self._played.get(line, self.latest(line))

    def latest(self, line: int) -> float:
        """By when that event had surely taken effect."""
        at: float = self.files.events[line]["at"]
        return float(max(at, self._played.get(line, at)) + SLACK_S) if at > 0 else 0.0

    def horizon(self, time: float, answered: float) -> float:
        """Everything before this shows in an answer about `time`.

        A store whose disks hang can still talk. If it chooses to answer meanwhile, the hang is no excuse.
        """
        if self.rolled_back(time):
            return -LAG_S
        for start, end in reversed(self.outages):
            if start < time and time - LAG_S < end and not (answered < end and (start, end) in self.stalls):
                time = start
        return time - LAG_S

    def wait_s(self, host: Host, decided_at: float) -> float:
        """How long an `attest` or `retire` of it may take to show."""
        surely_heard = any(start == 0 and self.settled < min(end, decided_at) for start, end in host.steady)
        gap_s: float = host.gap_s if surely_heard else max(self.files.timings.get("gaps_s", {}).values(), default=0)
        return gap_s and gap_s + LAG_S

    def rolled_back(self, time: float) -> bool:
        return any(start <= time <= end for start, end in self.rollbacks)

    def may_have_suspended(self, said_at: float, time: float) -> bool:
        """An operator's word on hosts, which must then be repeated."""
        return any(said_at <= end and start <= time for start, end in self._suspensions)

    def _cold_starts(self) -> list[tuple[float, Span]]:
        """Each start of a replica that may have been one, with its outage."""
        starts = [event["at"] for event in self.files.events if event.get("fault") == "start_replica"]
        return [(at, span) for at in starts for span in self.outages if span[0] <= at <= span[1]]

    @cached_property
    def at_cold_starts(self) -> list[tuple[Span, list[Host]]]:
        """For each, the hosts in trouble then that a lost history could have used. One that has long been silent is
        not among them, unless half of the fleet may have been."""
        heard = [host for host in self.hosts.values() if host.up]
        troubled, found = [host for host in heard if host.troubled], []
        for start, end in sorted({span for _, span in self._cold_starts()}):
            since = self.horizon(start, start) - 1 if 2 * len(troubled) < len(heard) else 0
            near = (host for host in troubled if any(a <= end + LAG_S and start <= b for a, b in host.troubled))
            found.append(((start, end), [host for host in near if host.up_during(since, end)]))
        return found

    @cached_property
    def has_a_steady_host(self) -> bool:
        """So a host that comes back always has another to witness that."""
        return any(not host.troubled for host in self.hosts.values())

    def _find_early_advances(self) -> list[Span]:
        """Cold starts that an advance may have followed before the agents could vouch."""
        colds = (at for at, _ in self._cold_starts())
        return [(at, at) for at in colds if any(at <= act.done and act.at <= at + LAG_S for act in self.advances)]

    def acted(self, verb: str, before: float) -> bool:
        return any(verb in act.args[:2] and act.at <= before and not act.refused for act in self.acts)

    def _acts(self) -> list[Act]:
        events = [event for event in self.files.events if "operator" in event]
        records = self.files.operator if len(self.files.operator) == len(events) else [{}] * len(events)
        return [
            Act(
                event["operator"],
                event["at"],
                record.get("done", event["at"] + LAG_S),
                record.get("exit") or 0,
                record.get("stdout", ""),
            )
            for event, record in zip(events, records, strict=True)
        ]

    def _list_hosts(self) -> None:
        files, agents = self.files, Counter(self.agents)
        in_backup = files.backup["hosts"].rows()
        for row in in_backup + files.live["hosts"].rows():
            self.hosts[row["host"]] = Host(row["host"], row["kind"], row["rack"])
        for row in in_backup:
            self.hosts[row["host"]].expected, self.hosts[row["host"]].listed_in = True, row["rack"]
        self._read_attributes()
        mentions = [("links", "peer"), ("exports", "client"), ("subnets", "registrar")]
        tables = [(files.live[table], column) for table, column in mentions]
        tables += [(files.backup[table], "host") for table in ("vms", "ports", "volumes")]
        for table, column in tables:
            for code in set(table.columns[column].tolist()) - {0}:
                name = table.words[column].texts[code]
                if name not in self._aliases:
                    self.hosts.setdefault(name, Host(name))
        for witnessed, column in mentions[:2]:
            for row in (row for event in files.events for row in event.get("add", {}).get(witnessed, ())):
                self.hosts.setdefault(row[column], Host(row[column]))
        if not in_backup:  # Without a list of hosts, the store must reckon with one that it has not heard of.
            self.hosts[""] = Host("", rack="(unlisted)")
        for host in self.hosts.values():
            host.cloned, host.gap_s = agents[host.name] > 1, files.timings.get("gaps_s", {}).get(host.name, 0)
            if host.name not in agents:
                host.down.append((0, NEVER))
            if agents[host.name] != 1:
                host.troubled.append((0, NEVER))

    def _read_attributes(self) -> None:
        for row in self.files.live["hosts"].rows():
            host = self.hosts[row["host"]]
            self._aliases |= dict.fromkeys(row.get("aliases", "").split(), host)
            pairs = (pair.partition("=") for pair in row.get("known_as", "").split())
            self._aliases |= {alias: self.hosts[name] for alias, _, name in pairs if name in self.hosts}
            host.unsure = frozenset(row.get("unsure", "").split())
        vms = self.files.live["vms"]
        doubters = vms.rows(vms.columns["unsure"].nonzero()[0]) if "unsure" in vms.columns else []
        for host in {self.hosts[row["host"]] for row in doubters} | {h for h in self.hosts.values() if h.unsure}:
            host.troubled.append((0, NEVER))  # No answer is owed about what it could hold.

    def named(self, event: Record) -> list[str]:
        if "rack" in event:
            return [name for name in self.agents if self.hosts[name].rack == event["rack"]]
        return [name for name in event.get("hosts", self.agents) if name in self.hosts]

    def _play_agent_faults(self) -> None:
        begun: dict[tuple[str, str], Span] = {}

        def end(name: str, fault: str, earliest: float, latest: float) -> None:
            if (start := begun.pop((name, fault), None)) is not None:
                self.hosts[name].troubled.append((start[0], latest))
                if fault == "cut" and start[0] == 0:
                    self.hosts[name].dials = earliest
                elif fault == "cut" and earliest - start[1] < LAG_S:
                    self.hosts[name].bridged.append((start[1], earliest))
                elif fault in ("kill_agent", "pause_agent"):
                    self.hosts[name].dead.append((start[1], earliest))
                if fault in ("blind", "kill_agent") or (start[0] <= self.settled and fault != "slow"):
                    self.hosts[name].lapses.append((start[0], latest + LAG_S))
                if fault not in ("slow", "blind"):
                    self.hosts[name].always_connected = False
                if fault != "slow" and start[1] < earliest:
                    self.hosts[name].down.append((start[1], earliest))
                    if fault != "blind":
                        self.hosts[name].silent.append((start[1], earliest))

        for line, event in enumerate(self.files.events):
            fault, at, latest = event.get("fault"), event["at"], self.latest(line)
            if fault not in (*_REPAIRS, *_REPAIRS.values(), "slow", "pause_agent"):
                continue
            seconds = event.get("seconds", 0)
            for name in self.named(event):
                self.hosts[name].forgets |= event.get("disk", "keep") != "keep"
                if fault in _REPAIRS or (fault == "slow" and not seconds):
                    end(name, _REPAIRS.get(fault, "slow"), at, latest)
                    continue
                begun.setdefault((name, fault), (at, latest))
                if fault == "slow":
                    self.hosts[name].delay = max(self.hosts[name].delay, seconds)
                elif fault == "pause_agent":
                    end(name, fault, at + seconds, latest + seconds)
        for name, fault in list(begun):
            end(name, fault, NEVER, NEVER)

    def _vouch(self) -> None:
        for act in self.acts:
            if not act.ok or act.args[0] not in ("attest", "retire", "readmit"):
                continue
            words = {word.rpartition("=")[2] for word in act.args[1:]}
            for host in self.hosts.values():
                if host.name in words or host.rack in words:
                    if act.args[0] == "readmit":
                        host.vouched = [(start, min(end, act.done)) for start, end in host.vouched]
                    else:
                        host.vouched.append((act.at, NEVER))
                        host.vouched_by_name |= host.name in words
                    if act.args[0] == "retire" and any(a <= act.done and act.at - LAG_S <= b for a, b in host.troubled):
                        host.retired.append(act)

    def _find_newcomers(self) -> list[Host]:
        hosts = (self.hosts[name] for name in dict.fromkeys(self.agents))
        return [host for host in hosts if host.troubled and host.dials < NEVER and not (host.expected or host.cloned)]

    def _hear_witnesses(self) -> None:
        listed = {name for name, host in self.hosts.items() if host.expected}
        strays: dict[str, Host] = {}
        for table, column in (("links", "peer"), ("exports", "client")):
            rows = self.files.live[table]
            names = rows.words["host"].texts
            other = rows.columns["via"] > 0 if "via" in rows.columns else np.full(rows.length, table != "links")
            codes = set(zip(rows.columns["host"].tolist(), rows.columns[column].tolist(), other.tolist(), strict=True))
            pairs = {(names[witness], names[named], not indirect) for witness, named, indirect in codes}
            added = [(event["host"], event["add"].get(table, ())) for event in self.files.events if "add" in event]
            later = {
                (witness, row.get(column, ""), table == "links" and not row.get("via"))
                for witness, new in added
                for row in new
            }
            for pair in pairs | later:
                witness, named = self.host(pair[0]), self.host(pair[1])
                named.expected |= bool(named.name) and pair in pairs and not witness.troubled
                if pair[2]:
                    named.cabled_to.append(witness)
                    witness.tops_rack |= (named.kind, named.rack, named.troubled) == ("hypervisor", witness.rack, [])
                if named.name and named.name not in listed and named.troubled and witness.up:
                    strays[named.name] = named
        self.strays = list(strays.values())

    def _find_moved(self) -> list[Host]:
        moved = [host for host in self.hosts.values() if host.listed_in not in (None, host.rack) and host.troubled]
        for host in moved:  # Only a cable can tell the store to expect it where it is now.
            host.expected = any(switch.rack == host.rack and not switch.troubled for switch in host.cabled_to)
        return moved

    def _find_rollbacks(self) -> list[Span]:
        """When so many disks were bad at once that the store owes nothing it saved, until the epoch is advanced."""
        spans, bad, killed_at = [], 0, 0.0
        for event in self.files.events:
            if event.get("fault") == "kill_replica":
                bad, killed_at = 0, event["at"]
            elif event.get("fault") == "start_replica" and event.get("disk", "keep") != "keep":
                bad += BAD_DISKS if event.get("replica") == "all" else 1
                if bad == BAD_DISKS:
                    end = min((act.done for act in self.advances if act.done > event["at"]), default=NEVER)
                    spans.append((killed_at, end + LAG_S))
                    self.restarts.append(event["at"])
        return spans

    def _play_replica_faults(self) -> None:
        reads = [request for request in self.files.requests if request.get("state")]
        answers = sorted((read["sent"], read["done"]) for read in reads)
        first_done = [*accumulate((done for _, done in reversed(answers)), min, initial=NEVER)][::-1]
        faults = [
            (line, event)
            for line, event in enumerate(self.files.events)
            if event.get("fault", "").endswith(("_replica", "_gateway"))
        ]
        repaired = max((self.latest(line) + event.get("seconds", 0) for line, event in faults), default=0)
        for line, event in faults:
            at, latest, seconds = event["at"], self.latest(line), event.get("seconds", 0)
            self.shocks += [(at, latest), (at + seconds, latest + seconds)]
            if event["fault"] == "stall_replica" and self._stalls_a_quorum(event):
                self.outages.append((at, at + seconds))
                self.stalls.add((at, at + seconds))
            elif event["fault"] in ("kill_replica", "pause_replica", "cut_replica", "stall_replica"):
                # An answer to a request sent after the fault shows that there was a quorum again.
                sent_after = bisect_left(answers, (latest, 0))
                end = min(first_done[sent_after], repaired + ELECTION_S)
                if event.get("replica") != "follower" or end > latest + SLACK_S:
                    self.outages.append((at, end))

    def _stalls_a_quorum(self, stall: Record) -> bool:
        """Whether most replicas may have been dead, paused, cut off or stalled at one moment of this stall."""
        replicas, dead, spans = self.files.timings.get("replicas", 3), 0, []
        for event in self.files.events:
            fault, at = event.get("fault", ""), event["at"]
            if not fault.endswith("_replica") or at >= stall["at"] + stall["seconds"]:
                continue
            hit = replicas if event.get("replica") == "all" else 1
            if fault == "start_replica":
                dead = max(dead - hit, 0)
                continue
            if fault == "kill_replica":
                dead += hit
            else:
                spans.append((at + event["seconds"], hit))
            if at >= stall["at"] and 2 * (dead + sum(count for end, count in spans if end > at)) > replicas:
                return True
        return False
