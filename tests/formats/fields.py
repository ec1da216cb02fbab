"""Which fields of a stored state have been given a value."""

import functools

import msgspec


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
