"""Recording the operator's word on hosts."""

import numpy as np

from rollcall.model.rows import HostRow
from rollcall.model.tables import COLUMNS
from rollcall.replica.columns.column import view
from rollcall.replica.facts import effects
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import displaced, sessions
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.history import guarantors, suspension
from rollcall.replica.facts.moves import holds, waits
from rollcall.replica.facts.requests import reservations
from rollcall.replica.facts.rows import second_hand
from rollcall.replica.facts.rows.reported import CURRENT
from rollcall.replica.facts.rows.state import Ending
from rollcall.replica.ledger import tasks


def record(facts: Facts, effect: effects.OfHosts) -> None:
    """Records a decision on hosts, such as that they are attested, readmitted, retired or on a roster."""
    state, topology = facts.state, facts.topology
    match effect:
        case effects.Attested(hosts):
            waits.begin(facts, effect.waits)
            for host in hosts:
                state.operator.attested[host], state.map.excused[host] = True, state.index
                state.operator.once_attested.add(host)
                topology.touch(host)
            _write_off(facts)
        case effects.Readmitted(hosts):
            for host in hosts:
                state.operator.barred.discard(host)
                if state.operator.attested.pop(host, False):  # It has not been heard from.
                    state.map.excused[host] = state.index
                suspension.note_return(state, host)
                topology.touch(host)
        case effects.Retired():
            _retire(facts, effect)
        case effects.RacksRetired(racks):
            for rack in racks:
                state.map.retired_uncabled.pop(rack, None)
            topology.retire_racks(racks, state.index)
        case effects.RetirementsLapsed(hosts, racks):
            topology.forget_names(_unwitnessed(facts, hosts))
            expect_again(facts, hosts)
            topology.expect_racks(racks)
        case effects.Listed(rows, observed):
            for row in rows:
                if observed:
                    state.map.observed_hosts[row.host] = row
                else:
                    _enrol(facts, row)
                topology.locate(row.host)
        case effects.RosterEnded(confirmed, unobserved, kept):
            if confirmed:
                state.operator.roster = True
                suspension.believe_the_list(state)
            for host in unobserved:
                del state.map.observed_hosts[host]
                if not ((listed := state.map.roster_hosts.get(host)) and listed.rack):
                    topology.locate(host)
            for host in kept:
                topology.witness(host)
        case effects.MachinesAbandoned(host):
            displaced.give_up(facts, host)
        case effects.DoubtNarrowed(host, index, tables):
            displaced.narrow(facts, host, index, tables)
            return  # It is nobody's word.
    suspension.note_word(state)


def forget_words(facts: Facts) -> None:
    """Drops the attestations, and leaves the roster only as a list of hosts to observe.

    That a host is off, or that the list of hosts is whole, may be months old when the rebuild comes.
    """
    state, known = facts.state, facts.state.map
    hosts = [*known.roster_hosts, *state.operator.attested]
    known.observed_hosts |= known.roster_hosts
    known.roster_hosts, known.pulled_before_roster = {}, {}
    facts.topology.relistings += 1
    state.operator.roster, state.operator.attested = False, {}
    for host in hosts:
        facts.topology.locate(host)


def expect_again(facts: Facts, hosts: list[str]) -> None:
    """Takes back the retirement of these hosts."""
    for host in hosts:
        if facts.state.map.retired.pop(host, None):
            facts.state.fleet.changed_index = facts.state.index
            facts.topology.locate(host)


def _unwitnessed(facts: Facts, hosts: list[str]) -> list[str]:
    """Those of their names that witnesses gave, and give no more."""
    names = {name for host in hosts for name in (host, *facts.topology.other_names(host))}
    if names := names & facts.state.map.named_hosts.keys():
        for table, column in (("links", "peer"), ("exports", "client"), ("subnets", "registrar")):
            rows = np.flatnonzero(view(facts.claims.status[table]) == CURRENT)
            texts, places = facts.claims.columns.values(table, COLUMNS[table].index(column), rows)
            names -= {texts[place] for place in np.unique(places)}
    return sorted(names)


def _enrol(facts: Facts, row: HostRow) -> None:
    """A host that was retired is waited for again."""
    state = facts.state
    if state.map.retired.pop(row.host, None):
        state.operator.barred.discard(row.host)
        state.fleet.changed_index = state.index
    state.map.roster_hosts[row.host] = row
    facts.topology.relistings += 1
    state.map.pulled_before_roster[row.host] = facts.topology.pulled_from(row.host)


def _write_off(facts: Facts) -> None:
    """Something may have just moved from these hosts to one that has not said so yet, so all must answer again."""
    facts.state.operator.written_off = facts.state.fleet.round_wanted = facts.state.index
    guarantors.note_write_off(facts)


def _retire(facts: Facts, effect: effects.Retired) -> None:
    state = facts.state
    state.map.retired_uncabled |= effect.uncabled
    state.operator.barred.update(effect.barred)
    waits.begin(facts, effect.waits)
    for host, sources in effect.sources.items():
        for source in sources:
            _retire_source(facts, state.fleet.sources[source])
        if host not in facts.topology.sources:
            state.map.retired[host] = state.map.excused[host] = state.index
            state.operator.attested.pop(host, None)
            displaced.give_up(facts, host)
        facts.topology.locate(host)
    reservations.replace_keepers(facts, effect.sources)
    state.fleet.removed_index = state.fleet.changed_index = state.index
    _write_off(facts)


def _retire_source(facts: Facts, source: Source) -> None:
    state, claims = facts.state, facts.claims
    with second_hand.following(facts, source):
        facts.topology.remove_source(source)
        if connection := sessions.connection_of(state, source):
            sessions.drop(facts, connection, "it was retired")
        source.retired = True
        tasks.abandon(facts, source)
        proven = state.evidence.proved
        claims.retire(source, Ending(state.index, "retired", source.round, state.at, proven))
    holds.drop(facts, source)
