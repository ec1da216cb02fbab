"""Recording the operator's word on subnets, addresses, volumes and VMs."""

from rollcall.replica.facts import effects
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import pending
from rollcall.replica.facts.moves import holds
from rollcall.replica.facts.requests import terms
from rollcall.replica.facts.rows import renaming


def record(facts: Facts, effect: effects.OfResources) -> None:
    """Records a decision on subnets, addresses, volumes or VMs, such as a seal, a release or an `abandon`."""
    state, operator = facts.state, facts.state.operator
    match effect:
        case effects.Sealed(subnets):
            operator.sealed |= dict.fromkeys(subnets, state.index)
        case effects.SubnetAdded(row):
            state.map.added_subnets[row.subnet] = row
            state.map.outdated_subnets.discard(row.subnet)
            facts.topology.forget_subnet(row.subnet)
            facts.claims.redescribed.add(row.subnet)
            renaming.rejoin_subnets(facts)
        case effects.AddressesReleased(subnet, ips, index):
            operator.released |= {(subnet, ip): index for ip in ips}
            operator.spared.get(subnet, set()).difference_update(ips)
        case effects.SubnetsReleased(releases, spared, unheard):
            operator.unheard_at_release |= dict.fromkeys(unheard, state.index - 1)
            operator.spared = {subnet: ips for subnet, ips in operator.spared.items() if subnet not in releases}
            for subnet, ip in spared:
                operator.spared.setdefault(subnet, set()).add(ip)
            operator.releases |= releases
            passed = {name: release.proof.round for name, release in releases.items()}
            operator.released = {key: at for key, at in operator.released.items() if at > passed.get(key[0], 0)}
        case effects.AttachmentsReleased(attachments, index):
            operator.released_attachments |= dict.fromkeys(attachments, index)
        case effects.KindDeclared(volumes, kind):
            operator.volume_kinds |= dict.fromkeys(volumes, kind)
            facts.claims.touched["volumes"].update(zip(volumes))
        case effects.ActionsAbandoned(resource):
            pending.abandon(facts, resource)
            state.history.note_nothing_queued(resource)
        case effects.CreateAbandoned(vm):
            terms.spend_vm_id(state, vm)
        case effects.Abandoned(table, name, index):
            abandoned = operator.abandoned if table == "vms" else operator.abandoned_ports
            abandoned[name], state.fleet.changed_index = max(index, abandoned.get(name, 0)), state.index
            holds.give_up(facts, ("vms", name) if table == "vms" else ("ports", name), index)


def outdate_subnets(facts: Facts) -> None:
    """Marks the former and the added subnets as worth no more than a backup's rows.

    The cloud's own control plane may change them, or may have.
    """
    known = facts.state.map
    known.outdated_subnets = {*known.former_subnets, *known.added_subnets}
    facts.claims.redescribed.update(known.outdated_subnets)
    for name in known.outdated_subnets:
        facts.topology.forget_subnet(name)


def forget_words(facts: Facts) -> None:
    """Drops the operator's releases and kinds of volumes, for a standby.

    By the next rebuild a volume may have been retyped, and the database may keep a thing anew.
    """
    operator = facts.state.operator
    facts.claims.touched["volumes"].update(zip(operator.volume_kinds))
    operator.volume_kinds, operator.released_attachments = {}, {}
    operator.releases, operator.released, operator.spared = {}, {}, {}
    operator.listed_since, operator.unheard_at_release = {}, {}
