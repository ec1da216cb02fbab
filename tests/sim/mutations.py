"""The design's rules, each with a patch that takes it out of the production code."""

from contextlib import ExitStack, contextmanager
from unittest.mock import patch

from msgspec.structs import replace

from rollcall.agent.core import core as agent_core
from rollcall.agent.core import fence, holds, orders, session
from rollcall.gateway.core import dating, lease, outbox, peer
from rollcall.model.machine import Scan
from rollcall.model.protocol import leases as holders
from rollcall.model.views import Problem
from rollcall.replica.control import inbox, node
from rollcall.replica.decide import history as ledger_history
from rollcall.replica.decide.operator import release
from rollcall.replica.decide.plans import last_calls
from rollcall.replica.decide.provision import jobs
from rollcall.replica.facts import operator
from rollcall.replica.facts.fleet import ranges, sessions
from rollcall.replica.facts.history import eras, majority, suspension
from rollcall.replica.facts.moves import holds as held
from rollcall.replica.facts.moves import waits
from rollcall.replica.facts.requests import outcomes, terms
from rollcall.replica.facts.requests import reservations as recorded
from rollcall.replica.facts.requests.state import Job
from rollcall.replica.facts.rows import changes, marks
from rollcall.replica.ledger import reports
from rollcall.replica.log.core import dates, history, leader, leases, member, quorum
from rollcall.replica.log.core.messages import Standing
from rollcall.replica.rules.addresses import spaces
from rollcall.replica.rules.conflicts import latest
from rollcall.replica.rules.cover import absences, cables, cover, proving
from rollcall.replica.rules.grants import checks, novelty, repeats, reservations
from rollcall.replica.rules.moves import departures, latecomers, traces, waiting
from rollcall.replica.rules.verdicts import verdicts


def _after(owner, name, then):
    original = getattr(owner, name)

    def both(*arguments):
        result = original(*arguments)
        then(*arguments)
        return result

    return owner, name, both


def _reuse_last_scan(new, link, welcome, *_):
    if welcome.digest:  # Not for the first session, which would break the rule on fsync first.
        new._scanned_round = 0


def _as_empty(agent, reason, now):
    agent.scanned(Scan({"hosts": list(agent.inventory.rows.tables["hosts"])}), now)


def _give_up(world, source):
    for task in [task for task in source.tasks if task.vm]:
        source.tasks.remove(task)
        outcomes.fail(world, world.state.requests.jobs[task.vm], Problem(code="timeout", message="No answer."))


def _without_binding(*arguments, original=jobs._orders):
    return [(host, order) for host, order in original(*arguments) if order.action != "bind"]


def _on_any_base(world, connection, source, report, original=reports.save):
    original(world, connection, source, replace(report, base=source.digest))


def _registrar_unchecked(world, subnet):
    source = world.topology.agent(subnet.registrar)
    return source if source and source.covered else None


def _confirm_alone(self, asker, token, renewal=None):
    if renewal:
        self._answer(self._reads[-1], (self._nonce, self._reads[-1].since, False))


def _whatever_the_feed(self, renewed, now, original=lease.Lease.on_renewed):
    return original(self, replace(renewed, since=0), now)


MUTATIONS = {
    "baseline-after-grant": [_after(session.Session, "__init__", _reuse_last_scan)],
    "difference-names-its-base": [(reports, "save", _on_any_base)],
    "only-a-whole-scan": [(agent_core.AgentCore, "scan_failed", _as_empty)],
    "gateway-lease": [(leases.Leases, "tick", lambda _: None), (dates, "STALE_AFTER_S", 10**6)],
    "reads-honour-an-expiry": [_after(leases.Leases, "tick", lambda self: setattr(self, "awaited", 0))],
    "reads-honour-a-warning": [_after(leases.Leases, "_list", lambda self, _: setattr(self, "awaited", 0))],
    "warnings-pass-the-bulk": [(outbox.Outbox, "withdraw", lambda *_: None)],
    "lease-needs-a-quorum": [_after(leader.Leader, "ask_read", _confirm_alone)],
    "lease-waits-for-the-feed": [(lease.Lease, "on_renewed", _whatever_the_feed)],
    "renewals-advance-the-position": [(leases, "LIST_EVERY_S", 10**6)],
    "apply-only-what-is-released": [_after(inbox.Inbox, "put", lambda self, _: setattr(self, "released", 10**9))],
    "agent-lease": [(peer, "LEASE_SHARE", 100), (agent_core, "LEASE_S", 600)],
    "windows-overlap": [(cover.Windows, "answered", lambda self, after=0: self.round > after)],
    "everyone-reachable": [(cover.Windows, "covered", cover.Windows.answered)],
    "round-after-last-mention": [(verdicts, "last_mention", lambda rows: 0)],
    "address-needs-proof": [(checks, "_own_proof", lambda *_: "roll-call")],
    "bind-first": [(jobs, "_orders", _without_binding)],
    "witnesses-first": [(verdicts, "yet_to_answer", lambda *_: ())],
    "registrar-is-checked": [(verdicts, "trusted_registrar", _registrar_unchecked)],
    "reach-is-checked": [(cover.Cover, "trusts_reach", lambda self, subnet: bool(subnet.racks))],
    "fsync-generation": [(fence.Fence, "generation_synced", True)],
    "finish-older-commands": [
        (agent_core.AgentCore, "_may_scan", property(lambda self: self.fence.generation_synced and not _looking(self)))
    ],
    "continuity": [(fence.Fence, "_check_continuity", lambda *_: None)],
    "approval": [(orders.Approvals, "spend", lambda self, order, *_: order.rows)],
    "fsync-before-ack": [_after(history.History, "write", lambda self, *_: setattr(self, "synced", self.last))],
    "majority": [(quorum, "majority", lambda size: 1)],
    "linearizable-reads": [(node.Node, "read", lambda self, done, now: done(True))],
    "rejoin": [_after(member.Member, "__init__", lambda self, *_: setattr(self, "standing", Standing.CURRENT))],
    "reservation-stays": [_after(sessions, "grant", _give_up)],
}


def _any_narrow_reach(self, subnet, original=cover.Cover.trusts_reach):
    return original(self, subnet) or bool(subnet.racks and subnet.source == "backup")


# The seven rules of evidence, some in parts.
RULES = {
    "1-whole-list": [(cables.Cables, "holes", lambda *_: [])],
    "2-place": [(cables.Cables, "strangers", lambda *_: []), (cables.Cables, "lost", lambda *_: [])],
    "2-reach": [(cover.Cover, "trusts_reach", _any_narrow_reach)],
    "3-network": [(spaces.Spaces, "namers", lambda *_: [])],
    "3-gateway": [(spaces.Spaces, "gateways", lambda *_: frozenset())],
    "3-pools": [(ranges, "pools", lambda row: None)],
    "4-trace": [(traces, "holder", lambda *_: "")],
    "4-flight": [(departures.Travels, "in_the_air", lambda *_: [])],
    "5-attested": [(cover.Windows, "whole", cover.Windows.covered)],
    "5-unbound": [(absences, "loose_ends", lambda *_: absences.Mention())],
    "6-left-behind": [(latest, "overtaken", lambda *_: [])],
    "6-remembered": [(proving, "remember", lambda *_: None)],
    "7-first-terms": [(terms, "is_reused", lambda *_: False)],
    "7-own-id": [(checks, "_prove_vm_id", lambda *_: None)],
}


def _trusting_acknowledgements(self, link, welcome, admit, acknowledged, _, original=session.Session.__init__):
    original(self, link, replace(welcome, heard=None), admit, acknowledged, welcome.digest)


def _on_the_registrars_word(world, key, rows, shown, backup, original=verdicts._unclaimed_address):
    if rows and all(claim.ending for claim in rows):
        return verdicts.Verdict("reserved", "", "its registrar has not bound it to a port", shown, backup)
    return original(world, key, rows, shown, backup)


def _all_that_ended(world, table, key, rows, before):
    return [claim for claim in rows if claim.ending and claim.ending.log_index < before]


def _for_all_but_addresses(world, table, *rest, awaited=traces.awaited):
    return () if table == "ips" else awaited(world, table, *rest)


def _but_no_switch(world, vm, original=traces.holders_to_ask):
    registrars = {subnet.registrar for subnet in map(world.topology.subnet, world.topology.subnet_names())}
    return tuple(host for host in original(world, vm) if host in registrars or not host.startswith("sw"))


def _if_it_says_so(world, host, original=traces.may_store):
    return original(world, host) and world.topology.hosts[host].kind == "storage"


def _unless_they_reported(world, original=traces.unheard_trace_holders):
    return {host for host in original(world) if not any(s.last_report for s in world.topology.sources.get(host, ()))}


# Fixes to faults that random seeds found.
FIXES = {
    "proofs wait for no other kind of host": [(proving, "_has_answers", lambda entry: False)],
    "an awaited attachment may be anywhere": [(verdicts, "may_be_awaited", lambda *_: False)],
    "a latecomer explains no export": [(latecomers, "exports", lambda *_: [])],
    "a row shown again may be a return": [(latest._Returns, "hold_back", lambda *_: False)],
    "absence needs a call after a retirement": [
        (operator.Operator, "written_off", property(lambda _: 0, lambda *_: None))
    ],
    "a binding is a trace until the next call": [(traces, "searched_until", lambda world: world.state.index)],
    "a rolled-back store is told again": [
        (session.Session, "__init__", _trusting_acknowledgements),
    ],
    "trimming waits for the witnesses": [
        (ledger_history, "_may_be_traced", lambda *arguments: bool(traces.holder(*arguments, [])))
    ],
    "an unbound address may have moved": [(verdicts, "_unclaimed_address", _on_the_registrars_word)],
    "any switch may be an undescribed subnet's registrar": [(traces, "holders_to_ask", _but_no_switch)],
    "an undescribed host may be a storage node": [(traces, "may_store", _if_it_says_so)],
    "a report is no answer, in a census too": [(traces, "unheard_trace_holders", _unless_they_reported)],
    "a remembered departure has no date": [
        (changes, "replace", lambda ending, after=None, **rest: replace(ending, **rest))
    ],
    "trimming spares what a verdict needs": [(ledger_history, "_expendable", _all_that_ended)],
    "an address waits for its VM's witnesses": [(traces, "awaited", _for_all_but_addresses)],
    "a release spares what is held": [(release, "_spare", lambda *_: [])],
    "a plan calls the roll before it removes": [(last_calls, "awaited", lambda *_, **__: "")],
}


def _looking(agent):
    return agent._busy and agent._hung_reason.startswith("the scan")


def _never(*_):
    return False


# The rules for a store that may have been restored.
RESTORES = {
    "an id acts only in its era": [(outcomes, "is_of_another_era", _never)],
    "an open request never goes on": [(eras, "end_jobs", lambda *_: None)],
    "a request lapses only once every host has answered": [(repeats, "_unanswered", lambda *_: None)],
    "a VM shows the id of its request": [(marks, "made_with", lambda _: ("", ""))],
    "a random UUID is not new after a known loss": [(novelty, "of_random_uuids", lambda _: None)],
}


# The rules for an operator's word, or a rebuild, that a restore may have lost.
WORDS = {
    "a word is suspended at a cold start": [(suspension, "begin", _never), (suspension, "_suspend", lambda _: set())],
    "a host that is back waits for a guarantor": [(novelty, "unguaranteed", lambda *_: 0)],
    "a copy from before the rebuild asks a majority": [(majority, "count", lambda _: majority.Count())],
}


# The rules for what may be between two hosts.
HOLDS = {
    "what leaves is held": [(holds, "_may_live_on", _never)],
    "an agent that has not watched is unsure": [(holds.Holds, "doubt", lambda *_: None)],
    "only its own arrival cancels a hold": [(held, "_has_landed", lambda facts, source, hold: bool(hold.migration))],
    "a write-off waits for what left": [(waiting, "needed", lambda *_: {})],
    "a roll call follows a hold": [(held, "_let_go", held._touch)],
    "a roll call follows a doubt or a wait": [(waits, "note_end", lambda state: None)],
}


def _dated_on_arrival(self, renewal, nonce, original=leases.Leases.renew):
    latest = max((date for date, _ in renewal.dates), default=0)
    shifted = dates.shifted(renewal.dates, max(self._member.clock - dating.LAGS_AFTER_S - latest, 0))
    return original(self, replace(renewal, dates=shifted), nonce)


def _listed_on_arrival(self, original=leases.Leases.take_over):
    if last := holders.decode(self._member.last_list):
        clocks = {self._member.boot: self._member.listed_by or self._member.clock}
        self._member.last_list = holders.encode(replace(last, clocks=clocks))
    original(self)


# The rules for the age of answers. The first six keep it under 10 s, and the rest keep sound hosts reachable.
DATES = {
    "a date grows stale": [(dates, "STALE_AFTER_S", 10**6)],
    "a date is that of a scan": [(session.Session, "as_of", lambda self, inventory, seen_at, now: now)],
    "a change that waits at its agent holds the date back": [(session.Session, "as_of", lambda *given: given[2])],
    "an unsaved report holds the date back": [(peer.Visit, "date", property(lambda self: self.as_of))],
    "a late renewal is no younger": [(leases.Leases, "renew", _dated_on_arrival)],
    "a late list is no younger": [(leases.Leases, "take_over", _listed_on_arrival)],
    "a new leader inherits dates": [(leases, "inherited", lambda *_: {holders.UNNAMED: dates.Dated(dates.UNKNOWN)})],
    "a new leader waits for dates of its own": [(leases, "PATIENCE_S", 0)],
    "a lagging host is dated apart": [(dating, "LAGS_AFTER_S", 10**6)],
    "a scan's date is told at once": [(agent_core, "UNASKED_AFTER_S", 10**6)],
}
# The rules for reservations, and for requests of several parts.
BOOKINGS = {
    "a restored store learns of reservations from their hosts": [(recorded, "_recover", _never)],
    "a cancel needs a roll call": [(reservations, "cancel_waits", _never)],
    "a reservation keeps what its VM still lacks": [
        (reservations, "taken", lambda world, held: (held.ips, held.volume_ids))
    ],
    "every address of a request is held": [
        (Job, "addresses", property(lambda job, whole=Job.addresses: whole.fget(job)[:1]))
    ],
}
ALL = BOOKINGS | DATES | MUTATIONS | RULES | FIXES | HOLDS | RESTORES | WORDS


@contextmanager
def without(*rules):
    with ExitStack() as stack:
        for target in (target for rule in rules for target in ALL[rule]):
            stack.enter_context(patch.object(*target))
        yield
