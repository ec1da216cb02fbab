"""A site's own scheduler. It reserves, and later builds or cancels, among requests for several ports and volumes.

Its checks go by what it was told and by the machines. What was `reserved` is its own until it builds on it or cancels.
"""

from dataclasses import dataclass
from math import inf
from random import Random

from msgspec.structs import replace

from rollcall.model.errors import Refused
from rollcall.model.machine import Change
from rollcall.model.request_ids import vm_for
from rollcall.model.requests import Port, Provision
from rollcall.replica.facts import entries
from tests.sim.owed import Violation
from tests.sim.people import Caller
from tests.sim.reader import has_in_hand
from tests.sim.restores import SUBNETS, Episodes
from tests.sim.truth import rows

AGAIN_S = 0.7


@dataclass
class Booking:
    request: Provision
    sent_at: float
    answer: object = None  # The first that said `reserved`.
    ports: tuple = ()  # What it has been promised, and has not built on,
    volumes: tuple = ()  # likewise.
    is_built: bool = False
    is_over: bool = False  # It builds nothing more.
    cancelled_at: float = inf  # When the store confirmed that.


class Scheduler(Caller):
    def __init__(self, sim, seed):
        super().__init__(sim)
        self.random, self.truth, self.bookings = Random(f"scheduler {seed}"), sim.truth, []
        self.disk_lost_at = {}

    def reserve(self, is_careless, **terms):
        request = Provision(request=self.sim.clients.new_id(is_careless), reserve=True, **terms)
        self.bookings.append(booking := Booking(replace(request, vm=vm_for(request)), self.clock.now))
        self.ask(booking)

    def ask(self, booking):
        def read(_):
            self.look(lambda reader: self._told(booking, reader.answer(request), asked_at))

        request, asked_at = booking.request, self.clock.now
        self.write(request.request, entries.Ask(request), read, lambda world: has_in_hand(world, request))

    def _told(self, booking, answer, asked_at):
        request, outcome = booking.request, answer.outcome
        self.sim.counts[f"a reservation is {outcome}"] += 1
        if outcome == "reserved" and booking.cancelled_at < asked_at:
            raise Violation("refusal", f"{request.request} was cancelled, and is now told {answer}")
        if outcome == "reserved" and not (booking.answer or booking.is_over):
            self._check_free(booking, answer)
            booking.answer, booking.ports, booking.volumes = answer, tuple(answer.ports), request.all_volumes
            self._later(self.random.choice([self._build, self._build, self._build, self.cancel]), booking)
        elif outcome == "reserved" and self._is_promised(booking) and answer != booking.answer:
            raise Violation("refusal", f"one request got two answers: {booking.answer} and {answer}")
        elif outcome == "created":
            self._check_created(booking, answer)
        elif outcome not in ("reserved", "uncertain"):
            self._check_has_nothing(booking, answer)

    def _later(self, action, booking):
        self.clock.after(self.random.choice([0.05, 0.5, 3, 8]) * self.random.random(), action, booking)

    def _build(self, booking):
        """Often on another host, or without a part, which it may add later. It does not ask who answers."""
        random, plane, request = self.random, self.sim.plane, booking.request
        boxes = plane._hypervisors([port.subnet for port in booking.ports])
        if not (self._is_promised(booking) and boxes):
            return self.cancel(booking)
        box = random.choice([each for each in boxes if each.host == booking.answer.host] * 2 + boxes)
        if random.random() < 0.3:
            self.silence(box.host)
        vm = {"vm": request.vm, "host": box.host, "vcpus": 0, "ram_mb": 0, "power": "running"}
        plane.create(rows(vms=[vm]) | self._take(booking, box, random.choice([1, 9, 9])))
        booking.is_built = True
        self.sim.counts[f"built {'elsewhere' if box.host != booking.answer.host else 'in place'}"] += 1
        return self._later(random.choice([self._complete, self._complete, self.cancel]), booking)

    def _take(self, booking, box, count):
        own = {"vm": booking.request.vm, "host": box.host}
        ports, volumes = booking.ports[:count], booking.volumes[:count]
        booking.ports, booking.volumes = booking.ports[count:], booking.volumes[count:]
        return rows(
            ports=[own | {"port": port.port, "mac": port.mac} for port in ports],
            ips=[{"subnet": port.subnet, "ip": port.ip, "port": port.port, "host": box.host} for port in ports],
            attachments=[own | {"volume": volume} for volume in volumes],
        )

    def _complete(self, booking):
        box = dict(self.sim.plane.settled_vms()).get(booking.request.vm)
        if box and self._is_promised(booking) and all(self.truth.reaches(port.subnet, box) for port in booking.ports):
            self.sim.counts["parts added later"] += 1
            self.sim.plane._export(parts := self._take(booking, box, 9), box)
            self.truth.change(box, Change(added=parts), booking.request.vm)

    def cancel(self, booking):
        def read(reader):
            try:
                answer = reader.cancellation(entry.request)
            except Refused:
                return
            self.sim.counts[f"a cancel is {answer.outcome}"] += 1
            if answer.outcome == "cancelled":
                self._check_has_nothing(booking, answer)
                booking.cancelled_at = min(booking.cancelled_at, self.clock.now)
            elif answer.outcome == "pending":
                self.clock.after(AGAIN_S, self.look, read)
            elif not booking.is_built:
                raise Violation("created", f"{entry.request} has built nothing, and is told {answer}")

        booking.is_over, entry = True, entries.Cancel(booking.request.request, "scheduler")
        self.write(entry.id, entry, lambda _: self.look(read))

    # The checks.

    def _is_promised(self, booking):
        """Unless both copies may be lost: the store's by a restore, and its host's with that host or its disk."""
        if booking.is_over or not (booking.ports or booking.volumes):
            return False
        host, history = booking.answer.host, self.sim.promises.history
        is_restored = history.parent and history.began_at >= booking.sent_at
        return not (is_restored and (self.disk_lost_at.get(host, -1) >= booking.sent_at or host in self.sim.destroyed))

    def check_unpromised(self, vm, addresses, volumes):
        wanted = {vm, *((self.truth.network(subnet), ip) for subnet, ip in addresses), *volumes}
        for booking in filter(self._is_promised, self.bookings):
            held = {*((self.truth.network(port.subnet), port.ip) for port in booking.ports), *booking.volumes}
            if both := wanted & {*held, booking.request.vm} - self.truth.multiattach:
                raise Violation("double", f"{both} goes to {vm}, but is reserved by {booking.request.request}")

    def _check_free(self, booking, answer):
        request, addresses = booking.request, [(port.subnet, port.ip) for port in answer.ports]
        check_as_asked(request, addresses)
        self.check_unpromised(request.vm, addresses, request.all_volumes)
        users = [("vms", (request.vm,)), *(user for address in addresses for user in self.truth.users(*address))]
        users += [
            user for name in set(request.all_volumes) - self.truth.multiattach for user in self.truth.attached(name)
        ]
        for user in users:
            if self.truth.lives.get(user) and self.sim.promises.owed.is_taken(user, booking.sent_at, self.clock.now):
                raise Violation(
                    "double", f"{user} is reserved for {request.vm}, but {self.truth.lives[user].first} has it"
                )
        for port in answer.ports:
            self.sim.promises._check_address(
                self.truth.boxes[answer.host], port.subnet, port.ip, port.port, booking.sent_at
            )

    def _check_created(self, booking, answer):
        given = [(port.port, port.ip) for port in booking.answer.ports] if booking.is_built else None
        if given is None or any((port.port, port.ip) not in given for port in answer.ports):
            raise Violation("created", f"{booking} is told {answer}")

    def _check_has_nothing(self, booking, answer):
        if self._is_promised(booking) or (booking.is_built and ("ports", (booking.answer.port,)) in self.truth.lives):
            raise Violation("denial", f"{booking} is told {answer}")


def check_as_asked(request, addresses):
    pairs = zip(request.all_ports, addresses, strict=True)
    if any(port.subnet != subnet or port.ip not in ("", ip) for port, (subnet, ip) in pairs):
        raise Violation("created", f"{addresses} is not what was asked for: {request}")


class Bookings(Episodes):
    def play(self):
        sim = self.sim
        self.scheduler = scheduler = Scheduler(sim, self.chaos.seed)
        scheduler.silence = lambda host: self.chaos.cut_off([host], 9)
        self._watch(sim.promises)
        super().play()
        self.chaos.calm, scheduler.silence = True, lambda host: None
        sim.recover()
        for booking in scheduler.bookings:
            scheduler.ask(booking)
        self.clock.run(2)
        sim.wait(lambda: f"these to end: {sim.reader().reservations()}", self._cancel_all, step=1)

    def _watch(self, promises):
        def making(box, tables, issue, original=promises.receipts.making):
            sent, addresses = original(box, tables, issue), [row[:2] for row in tables["ips"]]
            volumes = tuple(row[0] for row in tables.get("attachments", ()))
            check_as_asked(sent.request, addresses)
            if volumes != sent.request.all_volumes:
                raise Violation("created", f"{volumes} is not what was asked for: {sent.request}")
            self.sim.counts["VMs made with several parts"] += len(addresses) > 1 or len(volumes) > 1
            self.scheduler.check_unpromised(sent.request.vm, addresses, volumes)
            return sent

        def disk_replaced(agent, original=promises.disk_replaced):
            self.scheduler.disk_lost_at[agent.host] = self.clock.now
            original(agent)

        promises.receipts.making, promises.disk_replaced = making, disk_replaced

    def _cancel_all(self):
        reader = self.sim.reader()
        held = {each.request for each in reader.reservations()}
        for booking in self.scheduler.bookings:
            if booking.request.request in held or not booking.is_over:
                self.scheduler.cancel(booking)
        return not (held or self.scheduler.waiting or reader.status().provisioning)

    def _work(self):
        for _ in range(self.random.randint(1, 3)):
            self._within(0.6, lambda terms: self.scheduler.reserve(**terms), self._terms())
        self.clock.after(0.7, self._within, 1, self._contend)
        super()._work()

    def _terms(self):
        terms, random = super()._terms(), self.random
        ips = ["", "", *sorted({f"10.0.0.{n}" for n in (3, 4)} - {terms.get("ip")})]
        ports = [Port(subnet=random.choice(SUBNETS), ip=ip) for ip in random.sample(ips, random.choice([0, 1, 1, 2]))]
        others = sorted({"v1", "v2", "v3", "shared"} - {terms.get("volume")})
        return terms | {"ports": tuple(ports), "volumes": tuple(random.sample(others, bool(terms.get("volume"))))}

    def _contend(self):
        """Asks for the last address or volume of each reservation."""
        for booking in [each for each in self.scheduler.bookings if each.answer][-3:]:
            port, volumes = booking.answer.ports[-1], booking.request.all_volumes
            terms = {"vm": "", "is_careless": False, "vcpus": 1, "ram_mb": 1, "subnet": port.subnet}
            terms |= {"volume": volumes[-1]} if volumes and self._maybe(0.5) else {"ip": port.ip}
            (self.scheduler.reserve if self._maybe(0.3) else self.sim.clients.provision)(**terms)

    def _restart(self, hosts, wiped):
        super()._restart(hosts, wiped / 3)

    def _aftermath(self):
        for booking in self.scheduler.bookings:
            self._within(4, self.scheduler.ask, booking)
        self.clock.after(2, self._within, 3, self._contend)
        super()._aftermath()
