"""Two rows of the backup for one host or subnet become one that claims no more than both do, in any order."""

from rollcall.model import disabled
from rollcall.model.rows import HostRow, SubnetRow
from rollcall.model.tables import gathered, pack_attributes, spread, unpack_attributes
from rollcall.replica.facts.fleet import ranges

NO_POOL = "none"  # It holds no address, whereas no value would allow any.


def safer_host(one: HostRow, other: HostRow) -> HostRow:
    """Returns one row for the host that claims no more than both of these do.

    A host of no kind, or in no rack, is waited for in all.
    """
    fields = map(_agreed, one[:-1], other[:-1])
    packed = one.attributes, other.attributes
    off = _either(*(row.attributes for row in (one, other) if disabled.is_disabled(row))).get(disabled.DISABLED)
    attributes = _either(*packed) | _both("roles", *packed) | ({disabled.DISABLED: off} if off else {})
    return HostRow._make([*fields, pack_attributes(attributes)])


def safer_subnet(one: SubnetRow, other: SubnetRow) -> SubnetRow:
    """Returns one row for the subnet that offers no address which either of these withholds."""
    if one == other:
        return one
    spans = ranges.common(allowed(one), allowed(other)) if one.network == other.network else []
    attributes = _either(one.attributes, other.attributes) | {
        "allocation_pools": spell_pools(spans),
        "gateway_ip": " ".join(sorted({*ranges.gateways(one), *ranges.gateways(other)})),
        "cidrs": " ".join(sorted({cidr for row in (one, other) for cidr in (row.cidr, *ranges.listed(row, "cidrs"))})),
    }
    attributes |= _both("kept_back", one.attributes, other.attributes)
    agreed = _agreed(one.racks, other.racks), _agreed(one.registrar, other.registrar)
    network, cidr = max(one.network, other.network), max(one.cidr, other.cidr)
    return SubnetRow(one.subnet, network, cidr, *agreed, pack_attributes(attributes))


def spell_pools(spans: list[range]) -> str:
    return " ".join(f"{ranges.spell(span.start)}-{ranges.spell(span.stop - 1)}" for span in spans) or NO_POOL


def allowed(row: SubnetRow) -> list[range]:
    """Returns the subnet's usable addresses, within its allocation pools if it has any."""
    whole, pools = [ranges.usable(row.cidr)], ranges.pools(row)
    return whole if pools is None else ranges.common(whole, pools)


def on_offer(row: SubnetRow) -> list[range]:
    """Returns the `allowed` addresses that are not kept back."""
    return ranges.without(allowed(row), ranges.kept_back(row))


def _agreed(one: str, other: str) -> str:
    return one if one == other else ""


def _both(name: str, *packed: str) -> dict[str, str]:
    return spread(name, " ".join(sorted({word for each in packed for word in gathered(unpack_attributes(each), name)})))


def _either(*packed: str) -> dict[str, str]:
    return dict(sorted(pair for each in packed for pair in unpack_attributes(each).items()))
