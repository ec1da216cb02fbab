"""One cell of allocation pools, as the words that the store reads."""

import re
from contextlib import suppress
from ipaddress import ip_network

from rollcall.model.addresses import address_words, canonical_ip, pool_ends
from rollcall.model.errors import BadInput

NO_POOL = ("none", "[]")  # As an export and as neutron say that nothing is to be given out.
_NEUTRON = re.compile(r"""\{((?:\s*["']?(?:start|end)["']?\s*:\s*["'][\w.:]+["']\s*,?){2})\s*\}""")


def read_pools(text: str) -> list[str] | None:
    """None if it is misspelt. Lone addresses in pairs may be meant as the ends of ranges, so they count as that."""
    words = address_words(re.sub(r"\s*-\s*", "-", text))
    with suppress(BadInput):
        pools = ["-".join(map(canonical_ip, word.split("-", 1))) for word in words]
        if all(map(pool_ends, pools)) and (len(pools) % 2 or "-" in text):
            return pools
    return None


def read_kept_back(text: str) -> list[str] | None:
    """Addresses, ranges and prefixes, each by itself. None if any is misspelt."""
    found = [] if text.strip().lower() in NO_POOL else [read_pools(word) for word in respell(text).split()]
    return [word for words in found for word in words or ()] if all(found) else None


def respell(text: str) -> str:
    """The other spellings that can mean only one thing."""
    if _NEUTRON.search(text):
        text = _NEUTRON.sub(_from_neutron, text).strip().strip("[]")
    text = re.sub(r"\s*[-\u2013\u2014]\s*", "-", text)
    text = re.sub(r"\b(\d+\.\d+\.\d+\.)(\d+)-(\d+)(?![\w.])", r"\1\2-\1\3", text)
    return " ".join(map(_from_cidr, address_words(text)))


def _from_neutron(found: re.Match[str]) -> str:
    ends = dict(re.findall(r"""(start|end)["']?\s*:\s*["']([\w.:]+)""", found[1]))
    return f" {ends['start']}-{ends['end']} " if len(ends) == 2 else found[0]


def _from_cidr(word: str) -> str:
    with suppress(ValueError):
        if "/" in word:
            network = ip_network(word)
            return f"{network[0]}-{network[-1]}"
    return word
