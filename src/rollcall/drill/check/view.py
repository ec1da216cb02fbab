"""What the store may know of each host at one time, and what it surely does."""

from typing import Any

from rollcall.drill.check.fleet import NEVER, Fleet, Host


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
        self.memo: dict[object, Any] = {}  # What others have worked out for this moment.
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
            start + self.fleet.wait_s(host, start) < self.sent and self.done < end and not pending("readmit", start)
            for start, end in host.vouched
        )
        in_force = in_force and not self.fleet.may_have_suspended(
            max(start for start, _ in host.vouched if start < self.sent), self.done
        )
        # Attesting a rack misses a host not known to be in it.
        in_force = in_force and host not in self.fleet.strays + self.fleet.moved
        in_force = in_force and (host.vouched_by_name or host not in self._rackless())
        return self.calm and in_force and not pending("attest", self.sent) and not self.may_reach(host)

    def excuses(self, host: Host, anywhere: bool = False) -> bool:
        """The store may leave it out: an operator vouched for it, or nothing shows that it is there.

        `anywhere` is for questions about the whole fleet, to which it does not matter that a host has moved.
        """
        expected = host.expected or (anywhere and host.listed_in is not None)
        return (not expected and self.fresh(host) == -NEVER and bool(host.troubled)) or self.may_be_vouched(host)

    def surely_misses(self, host: Host, anywhere: bool = False) -> bool:
        return not self.may_reach(host) and not self.excuses(host, anywhere)

    def is_off(self, host: Host) -> bool:
        """It is surely silent, attested or not, and nobody has written it off."""
        return bool(host.name) and not self.may_reach(host) and not any(act.at <= self.done for act in host.retired)

    def unplaced(self, surely: bool) -> list[Host]:
        """The hosts whose rack the store surely, or possibly, does not know. They are in every subnet's reach."""

        def told(host: Host) -> bool:
            return host.up_during(0, self.done) if surely else self.fresh(host) > -NEVER

        named = self.fleet.strays if surely else self.fleet.strays + self._rackless()
        # What only a core switch names may be the switch of any rack.
        places = {host: [switch for switch in host.cabled_to if surely or switch.tops_rack] for host in named}
        return [host for host, switches in places.items() if not any(map(told, [host, *switches]))]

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

    def may_lack_the_word_of(self, hosts: list[Host], since: float) -> bool:
        """That they remember no history which a cold start has lost."""
        return any(host.forgets or self.fresh(host) < since for host in hosts)

    def last_heard(self, host: Host) -> float:
        return max((min(end, self.done) for start, end in host.up if start <= self.done), default=-NEVER)
