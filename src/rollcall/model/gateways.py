"""A subnet's gateways, under any name that a site gives them."""

import re
from contextlib import suppress

from rollcall.model.addresses import canonical_ip
from rollcall.model.errors import BadInput

GATEWAY_NAME = re.compile(r".*gateway.*|(default|ipv?[46]?)?(gw|routers?)(ips?)?(addr(ess)?)?v?\d*")
_RANGE = re.compile(r"([\w.:]+)(?:\s*[-~\u2013\u2014\u2026]\s*|\s+(?:to|thru|through|\.+)\s+)(?=[\d.]|[\w.]*:)", re.I)
_NO_MASK = re.compile(r"\.\d+\s*/\s*(?!255\.)\d+\.\d")


def _is_like_address(word: str) -> bool:
    with suppress(BadInput):
        return bool(re.match(r"\d+\.\d+\.\d", word) or canonical_ip(word))
    return False


def like_addresses(text: str) -> list[str]:
    return list(filter(_is_like_address, re.findall(r"[\w.:]+", text)))


def read_gateways(text: str) -> list[str]:
    """A cell with no address in it, such as a gateway's id, limits nothing."""
    if any(map(_is_like_address, _RANGE.findall(text))) or _NO_MASK.search(text):
        raise BadInput("write each gateway's address, and no range")
    return list(map(canonical_ip, like_addresses(text)))
