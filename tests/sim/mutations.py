"""The design's rules, each with a patch that takes it out of the production code."""

from contextlib import ExitStack, contextmanager
from unittest.mock import patch

from msgspec.structs import replace

from rollcall.core.agent import core as agent_core
from rollcall.core.agent import fence, orders, session
from rollcall.core.gateway import peer
from rollcall.core.ledger import cover, jobs, proofs, reports, sessions, verdicts
from rollcall.core.raft import history, member, quorum
from rollcall.core.raft.messages import Standing
from rollcall.core.store import leases, node
from rollcall.model.machine import Scan
from rollcall.model.views import Problem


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
        jobs._fail(world, world.state.jobs[task.vm], Problem(code="timeout", message="No answer."))


def _without_binding(job, grant, original=jobs._orders):
    return [(host, order) for host, order in original(job, grant) if order.action != "bind"]


def _on_any_base(world, connection, source, report, original=reports.save):
    original(world, connection, source, replace(report, base=source.digest))


def _registrar_unchecked(world, subnet):
    source = world.topology.agent(subnet.registrar)
    return source if source and source.covered else None


MUTATIONS = {
    "baseline-after-grant": [_after(session.Session, "__init__", _reuse_last_scan)],
    "difference-names-its-base": [(reports, "save", _on_any_base)],
    "only-a-whole-scan": [(agent_core.AgentCore, "scan_failed", _as_empty)],
    "gateway-lease": [(leases.Leases, "check", lambda *_: [])],
    "agent-lease": [(peer, "LEASE_SHARE", 100), (agent_core, "LEASE_S", 600)],
    "windows-overlap": [(cover.Windows, "answered", lambda self, after=0: self.round > after)],
    "everyone-reachable": [(cover.Windows, "covered", cover.Windows.answered)],
    "round-after-last-mention": [(verdicts, "last_mention", lambda rows: 0)],
    "address-needs-proof": [(proofs, "address_proof", lambda *_: "roll-call")],
    "bind-first": [(jobs, "_orders", _without_binding)],
    "witnesses-first": [(verdicts, "warming", lambda *_: ())],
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


def _looking(agent):
    return agent._busy and agent._hung_reason.startswith("the scan")


@contextmanager
def without(rule):
    with ExitStack() as stack:
        for target in MUTATIONS[rule]:
            stack.enter_context(patch.object(*target))
        yield
