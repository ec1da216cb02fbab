"""Who could be heard when, and so how stale the store may rightly be.

The checker cannot see inside the store, so every question has two answers: what *may* be so, and what *surely* is.
"""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from itertools import accumulate

from rollcall.drill.check.files import Files, Record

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

    @property
    def ok(self) -> bool:
        return not self.exit

    @property
    def refused(self) -> bool:
        """The store said that nothing was changed."""
        return self.exit == 3


@dataclass(eq=False)
class Host:
    name: str
    kind: str = ""
    rack: str = ""
    expected: bool = False  # The store surely knows that it exists, without hearing from it.
    down: list[Span] = field(default_factory=list)  # It surely could not be heard.
    troubled: list[Span] = field(default_factory=list)  # It was down, or slow, or about to be.
    vouched: list[Span] = field(default_factory=list)  # An operator attested or retired it.
    retired: list[Act] = field(default_factory=list)  # The commands that may have made the store drop its rows.
    silent: list[Span] = field(default_factory=list)  # It was down, and not merely blind.
    delay: float = 0
    dials: float = 0  # It cannot have connected before this.
    always_connected: bool = True  # Its agent was never cut off, killed or paused.
    vouched_by_name: bool = False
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

    def vouched_during(self, start: float, end: float) -> bool:
        return any(a <= end and start <= b for a, b in self.vouched)

    @cached_property
    def fate(self) -> tuple[object, ...]:
        """Hosts with the same fate are judged alike."""
        spans = self.troubled, self.vouched, self.silent if self.retired else (), [act.at for act in self.retired]
        return self.kind, self.expected, self.cloned, self.delay, *map(tuple, spans)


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
        self.unlisted = self._find_unlisted()
        self.shocks: list[Span] = []  # Replica and gateway faults: agents may lose their connections.
        self.outages: list[Span] = []  # The store may have had no quorum.
        self.stalls: set[Span] = set()  # The outages in which disks hung.
        self._play_replica_faults()
        self.rollbacks = self._find_rollbacks()

    def host(self, name: str) -> Host:
        return self.hosts.get(name) or Host(name, down=[(0, NEVER)], troubled=[(0, NEVER)])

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

    def rolled_back(self, time: float) -> bool:
        return any(start <= time <= end for start, end in self.rollbacks)

    def acted(self, verb: str, before: float) -> bool:
        return any(verb in act.args[:2] and act.at <= before and not act.refused for act in self.acts)

    def _acts(self) -> list[Act]:
        events = [event for event in self.files.events if "operator" in event]
        records = self.files.operator if len(self.files.operator) == len(events) else [{}] * len(events)
        return [
            Act(event["operator"], event["at"], record.get("done", event["at"] + LAG_S), record.get("exit") or 0)
            for event, record in zip(events, records, strict=True)
        ]

    def _list_hosts(self) -> None:
        files, agents = self.files, Counter(self.agents)
        in_backup = files.backup["hosts"].rows()
        for row in in_backup + files.live["hosts"].rows():
            self.hosts[row["host"]] = Host(row["host"], row["kind"], row["rack"])
        for row in in_backup:
            self.hosts[row["host"]].expected = True
        mentions = [("links", "peer"), ("exports", "client"), ("subnets", "registrar")]
        tables = [(files.live[table], column) for table, column in mentions]
        tables += [(files.backup[table], "host") for table in ("vms", "ports", "volumes")]
        for table, column in tables:
            for code in set(table.columns[column].tolist()) - {0}:
                name = table.words[column].texts[code]
                self.hosts.setdefault(name, Host(name))
        for witnessed, column in mentions[:2]:
            for row in (row for event in files.events for row in event.get("add", {}).get(witnessed, ())):
                self.hosts.setdefault(row[column], Host(row[column]))
        if not in_backup:  # Without a list of hosts, the store must reckon with one that it has not heard of.
            self.hosts[""] = Host("", rack="(unlisted)")
        for host in self.hosts.values():
            host.cloned = agents[host.name] > 1
            if host.name not in agents:
                host.down.append((0, NEVER))
            if agents[host.name] != 1:
                host.troubled.append((0, NEVER))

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
            codes = set(zip(rows.columns["host"].tolist(), rows.columns[column].tolist(), strict=True))
            pairs = {(names[witness], names[named]) for witness, named in codes}
            added = [(event["host"], event["add"].get(table, ())) for event in self.files.events if "add" in event]
            later = {(witness, row.get(column, "")) for witness, new in added for row in new}
            for pair in pairs | later:
                witness, named = self.host(pair[0]), self.host(pair[1])
                named.expected |= bool(named.name) and pair in pairs and not witness.troubled
                if table == "links":
                    named.cabled_to.append(witness)
                if named.name and named.name not in listed and named.troubled and witness.up:
                    strays[named.name] = named
        self.strays = list(strays.values())

    def _find_unlisted(self) -> list[Host]:
        """With no list of hosts, a rack whose switch has no cables could hold one that the store has not heard of."""
        if not (unheard := self.hosts.get("")):
            return []
        cabled = {self.hosts[row["host"]].rack for row in self.files.live["links"].rows()}
        return [] if {self.hosts[name].rack for name in self.agents} <= cabled else [unheard]

    def _find_moved(self) -> list[Host]:
        listed = [(self.hosts[row["host"]], row["rack"]) for row in self.files.backup["hosts"].rows()]
        moved = {host: rack for host, rack in listed if rack != host.rack and host.troubled}
        for host, old_rack in moved.items():  # Only the cables can tell the store to expect it where it is now.
            host.expected = any(switch.rack == host.rack and not switch.troubled for switch in host.cabled_to)
            host.expected |= self._surely_missed(host, old_rack)
        return list(moved)

    def _surely_missed(self, host: Host, old_rack: str) -> bool:
        """Its old rack's switches list all who are there, and its new rack's plainly do not."""
        if (
            host.cabled_to
            or host.kind == "switch"
            or any("links" in event.get("add", {}) for event in self.files.events)
        ):
            return False
        old, new = self.racks.get(old_rack, []), self.racks[host.rack]
        switches = {each for each in old if each.kind == "switch"}
        hypervisors = [each for each in old if each.kind == "hypervisor"]
        return (
            bool(old_rack and host.rack and hypervisors)
            and not any(each.troubled for each in switches)
            and all(switches.intersection(each.cabled_to) for each in hypervisors)
            and any(each.kind == "hypervisor" and not (each.troubled or each.cabled_to) for each in new)
        )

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


class View:
    """What the store may know, and surely knows, while it answers a request."""

    def __init__(self, fleet: Fleet, sent: float, done: float) -> None:
        self.fleet, self.sent, self.done = fleet, sent, done
        lost = done < NEVER and fleet.rolled_back(done)
        self.settled = sent >= fleet.settled and not lost
        self.horizon = fleet.horizon(done if lost else sent, done)
        shocked = any(start <= done and self.horizon <= end for start, end in fleet.shocks + fleet.outages)
        self.calm = self.settled and not shocked
        # A new generation ends every session, and no agent counts until it has reported again.
        self._advancing = any(act.at <= done and self.horizon <= act.done for act in fleet.advances)
        self._fresh: dict[str, float] = {}

    def may_reach(self, host: Host) -> bool:
        return host.up_during(self.horizon - host.delay, self.done)

    def surely_reaches(self, host: Host) -> bool:
        steady = any(a <= max(0, self.horizon) and self.done < b for a, b in host.steady)
        return self.calm and steady and not (self._advancing or self.may_be_vouched(host))

    def may_be_vouched(self, host: Host) -> bool:
        return host.vouched_during(self.horizon, self.done)

    def may_have_dropped(self, host: Host) -> bool:
        """An operator may have retired the host, and it may not have reported since."""
        return any(act.at <= self.done and self.fresh(host) < act.done for act in host.retired)

    def surely_dropped(self, host: Host) -> bool:
        """An operator retired the host when the store knew it to be silent, and it has stayed so."""
        times = (self.fleet.horizon(act.at, act.at) - host.delay for act in host.retired if act.done <= self.sent)
        silent = any(a <= max(since, 0) and self.done < b for since in times for a, b in host.silent)
        return silent and not self.fleet.rollbacks

    def surely_attests(self, host: Host) -> bool:
        def pending(verb: str, after: float) -> bool:
            return any(act.args[0] == verb and after <= act.done and act.at <= self.done for act in self.fleet.acts)

        in_force = any(
            start < self.sent and self.done < end and not pending("readmit", start) for start, end in host.vouched
        )
        # Attesting a rack misses a host not known to be in it.
        in_force = in_force and host not in self.fleet.strays + self.fleet.moved
        in_force = in_force and (host.vouched_by_name or host not in self._rackless())
        return self.calm and in_force and not pending("attest", self.sent) and not self.may_reach(host)

    def excuses(self, host: Host) -> bool:
        """The store may leave it out: an operator vouched for it, or nothing shows that it exists."""
        unheard_of = not host.expected and self.fresh(host) == -NEVER and bool(host.troubled)
        return unheard_of or self.may_be_vouched(host)

    def surely_misses(self, host: Host) -> bool:
        return not self.may_reach(host) and not self.excuses(host)

    def unplaced(self, surely: bool) -> list[Host]:
        """The hosts whose rack the store surely, or possibly, does not know. They are in every subnet's reach."""

        def told(host: Host) -> bool:
            return host.up_during(0, self.done) if surely else self.fresh(host) > -NEVER

        named = self.fleet.strays if surely else self.fleet.strays + self._rackless()
        strays = [host for host in named if not any(map(told, [host, *host.cabled_to]))]
        return (
            strays if surely else strays + [host for host in self.fleet.moved if not told(host)] + self.fleet.unlisted
        )

    def may_be_in_any_reach(self) -> list[Host]:
        """A cable may lead out of its switch's rack, so it need not narrow the subnets that a host could be using."""
        unheard = [host for host in self.fleet.strays + self.fleet.moved if self.fresh(host) == -NEVER]
        return unheard + self._rackless() + self.fleet.unlisted

    def _rackless(self) -> list[Host]:
        """Those that the store may know from a connection alone. A rebuild does not settle without a slow host."""
        unheard = (host for host in self.fleet.newcomers if host.dials <= self.done and self.fresh(host) == -NEVER)
        return [host for host in unheard if not (self.settled and host.delay and not host.down)]

    def fresh(self, host: Host) -> float:
        """The store's copy of the host's rows is surely no older than this."""
        if (known := self._fresh.get(host.name)) is None:
            known = -NEVER
            for start, end in host.steady if self.settled else ():
                until = min(end, self.sent)
                if until >= self.fleet.settled and (
                    (seen := self.fleet.horizon(until, self.done)) >= start or start == 0
                ):
                    known = max(known, seen, 0)
            self._fresh[host.name] = known
        return known

    def last_heard(self, host: Host) -> float:
        return max((min(end, self.done) for start, end in host.up if start <= self.done), default=-NEVER)
