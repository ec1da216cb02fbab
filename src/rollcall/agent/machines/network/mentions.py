"""The addresses that OVN's northbound database names anywhere, though no port has them.

The lists here are of what is known to use no address. So a table, column or option of a later OVN counts too.
"""

import ipaddress
import re
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from typing import Any

from rollcall.agent.machines.network.addresses import Range, mentioned_in
from rollcall.model.northbound import Record, members

# They match or shape traffic, answer names, or describe the servers and chassis.
_HARMLESS_TABLES = re.compile(
    r"ACL|Address_Set|Port_Group|QoS|Meter\w*|Copp|Sampl\w*|DNS|NB_Global|Connection|SSL|Gateway_Chassis|HA_Chassis\w*"
)
_HARMLESS_COLUMNS = re.compile(
    r"external_ids|name|type|up|enabled|status|tag|tag_request|parent_name|match|acls|qos_rules|copp|dns_records|"
    r"gateway_chassis|ha_chassis_group|mirror_rules"
)


def columns_in(schema: Any) -> dict[str, set[str]]:
    """By table, those that may name an address."""
    tables = ((name, table) for name, table in schema["tables"].items() if not _HARMLESS_TABLES.fullmatch(name))
    return {
        name: {each for each in table["columns"] if not _HARMLESS_COLUMNS.fullmatch(each)} for name, table in tables
    }


def loose_tables(schema: Any) -> set[str]:
    """Those to which no switch or router leads, so that their addresses may be on any network."""
    referred = set(re.findall(r"'refTable': '(\w+)'", repr(schema)))
    return columns_in(schema).keys() - referred - {"Logical_Switch", "Logical_Router"}


def tables_that_lead_to(target: str, schema: Any) -> set[str]:
    """Returns those that may name an address, and refer to rows of the `target`."""
    return {name for name in columns_in(schema) if f"'refTable': '{target}'" in repr(schema["tables"][name])}


def texts_of(record: Record, columns: Iterable[str]) -> Iterator[str]:
    """With the UUIDs of the rows that it refers to."""
    for value in filter(None, map(record.get, columns)):
        yield from map(str, (*value, *value.values()) if isinstance(value, dict) else members(value))


def named_in(texts: Collection[str], ranges: Collection[Range]) -> Iterator[str]:
    """Each address, and as `FIRST-LAST` each block that is a part of one of these ranges."""
    yield from mentioned_in(texts, with_spans=False)
    for word in {word for text in texts if "/" in text for word in re.findall(r"[\w:./]+", text) if "/" in word}:
        with suppress(ValueError):
            block = (given := ipaddress.ip_interface(word)).network
            if given.ip != block.network_address:
                yield str(given.ip)
            elif block.num_addresses > 1 and any(_is_part(block, each) for each in ranges):
                yield f"{block[0]}-{block[-1]}"


def _is_part(block: ipaddress.IPv4Network | ipaddress.IPv6Network, whole: Range) -> bool:
    return str(block[0]) in whole and block.prefixlen > ipaddress.ip_network(whole.cidr).prefixlen
