"""The words of a host's `unfiltered`. Each is a network or `*`, perhaps marked as open to IPv6 alone."""

_ONLY_IPV6 = "/ipv6"


def only_ipv6(network: str) -> str:
    return network + _ONLY_IPV6


def is_only_ipv6(word: str) -> bool:
    return word.endswith(_ONLY_IPV6)
