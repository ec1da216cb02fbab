"""One spelling for each IP address."""

from socket import AF_INET, AF_INET6, inet_ntop, inet_pton

from rollcall_v04.model.errors import BadInput


def canonical_ip(text: str) -> str:
    family = AF_INET6 if ":" in text else AF_INET
    try:
        return inet_ntop(family, inet_pton(family, text))
    except (OSError, ValueError):
        raise BadInput(f"{text!r} is not an IP address") from None
