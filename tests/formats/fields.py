"""Which fields of a stored state have been given a value."""

import functools

import msgspec

from rollcall.replica.columns.column import view
from rollcall.replica.facts.rows.reported import FORGOTTEN

_RENAMED = {  # Since 0.6.0. The stored names are the old ones.
    "Gaps": "HistoryState",
    "State.gaps": "State.history",
    "Release.batch": "Release.only_batch",
    "Source.proof": "Source.nonce",
    "HistoryState.witnesses": "HistoryState.guarantors",
    "Suspension.witnesses": "Suspension.guarantors",
}


def as_named_today(names):
    """Returns these names, each `Class.field`, as today's code has them."""
    in_todays_classes = (f"{_RENAMED.get(kind, kind)}.{field}" for kind, field in (name.split(".") for name in names))
    return {_RENAMED.get(name, name) for name in in_todays_classes}


def _default(field):
    return field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()


def used(value, found=None):
    """As `Class.field`, at any depth."""
    found = set() if found is None else found
    if isinstance(value, msgspec.Struct):
        kind = type(value)
        for name, default in _defaults(kind):
            if (each := getattr(value, name)) != default:
                found.add(f"{kind.__name__}.{name}")
                used(each, found)
    elif hasattr(value, "items"):
        for _, each in value.items():
            used(each, found)
    elif isinstance(value, list | tuple):
        for each in value:
            used(each, found)
    return found


@functools.cache
def _defaults(kind):
    return [(field.name, _default(field)) for field in msgspec.structs.fields(kind)]


def declared(*kinds):
    """All that `used` could find in values of these types."""
    found, waiting = set(), list(msgspec.inspect.multi_type_info(kinds))
    while waiting:
        kind = waiting.pop()
        if isinstance(kind, msgspec.inspect.StructType):
            found.update(f"{kind.cls.__name__}.{field.name}" for field in kind.fields)
            waiting += (field.type for field in kind.fields)
        waiting += (getattr(kind, name) for name in ("item_type", "value_type") if hasattr(kind, name))
        waiting += (*getattr(kind, "types", ()), *getattr(kind, "item_types", ()))
    return found


def _only(value, known):
    if isinstance(value, msgspec.Struct):
        kind = type(value).__name__
        return {
            name: _only(getattr(value, name), known) for name in value.__struct_fields__ if f"{kind}.{name}" in known
        }
    if hasattr(value, "items"):
        return {key: _only(each, known) for key, each in value.items()}
    return [_only(each, known) for each in value] if isinstance(value, list | tuple) else value


def stored(world, known):
    """Returns a ledger's rows and state as plain values, with only the `known` fields, which an earlier release had."""
    claims = world.claims
    kept = {table: (view(status) != FORGOTTEN).nonzero()[0].tolist() for table, status in claims.status.items()}
    rows = {
        table: [(*row[1:], claims.provenance(table, row)) for row in claims.at(table, kept[table])] for table in kept
    }
    return _only({"state": world.state, "rows": rows}, known)
