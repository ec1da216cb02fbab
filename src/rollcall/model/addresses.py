"""One spelling for each IP address."""

from contextlib import suppress
from ipaddress import IPv4Address, IPv6Address, ip_address
from socket import AF_INET, AF_INET6, inet_ntop, inet_pton

from rollcall.model.errors import BadInput

_MAPPED = "::ffff:"
GATEWAYS = ("gateway_ip", "gateways")  # A subnet's attributes. Version 0.3.0 converted dumps to the second.


def address_words(text: str) -> list[str]:
    """A list of addresses or ranges. It should have spaces between them, but neither can hold a comma or semicolon."""
    return text.replace(",", " ").replace(";", " ").split()


def pool_ends(word: str) -> tuple[IPv4Address | IPv6Address, IPv4Address | IPv6Address] | None:
    """An allocation pool is `first-last`, or one address. None for any other word."""
    start, _, end = word.partition("-")
    with suppress(ValueError):
        first, last = ip_address(start), ip_address(end or start)
        if first.version == last.version and int(first) <= int(last):
            return first, last
    return None


def canonical_ip(text: str) -> str:
    """Dual-stack libraries print 10.0.0.1 as ::ffff:10.0.0.1. It is the same address."""
    try:
        if ":" not in text:
            inet_pton(AF_INET, text)  # It takes no spelling but the one.
            return text
        spelled = inet_ntop(AF_INET6, inet_pton(AF_INET6, text))
    except (OSError, ValueError):
        raise BadInput(f"{text!r} is not an IP address") from None
    return spelled.removeprefix(_MAPPED) if "." in spelled else spelled
