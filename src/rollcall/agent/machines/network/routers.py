"""What neutron's routers translate, and where they route. A repair compares it with the dump."""

import json
import re
import time
from collections.abc import Iterator, Mapping
from contextlib import suppress

from rollcall.agent.machines import containers
from rollcall.agent.machines.programs import ProgramFailed, run
from rollcall.agent.machines.source import Fields
from rollcall.model.tables import spread

_SCAN_S = 0.5  # A network node has hundreds of routers, so they take turns.
# The L3 agent may run in a container, whose iptables is of the other kind. With no `-t`, none of these creates a table.
_SAVERS = ("iptables-save", "iptables-legacy-save", "iptables-nft-save")
_NEUTRONS_CHAIN = re.compile(r"^:\S+-float-snat ", re.MULTILINE)
_DNAT = re.compile(
    r"^-A \S+-(?:PREROUTING|pf-\S+) -d ([\d.]+)/32 (?:.*-m (\w+) --dport (\S+) )?.*"
    r"-j DNAT --to-destination ([\d.]+)(?::([\d-]+))?",
    re.MULTILINE,
)
_SNAT = re.compile(r"^-A \S+-snat -o qg-\S+ -j SNAT ", re.MULTILINE)

# By namespace, the oldest reading first: the addresses that it had then, and what was read.
_last: dict[str, tuple[list[str], Fields]] = {}
_outdated: set[str] = set()  # Those that have not been read since `reread`.


def reread() -> None:
    _outdated.update(_last)


def outdated() -> int:
    return len(_outdated & _last.keys())


def read(addresses: Mapping[str, list[str]], timeout_s: float) -> dict[str, Fields]:
    """By the path of each namespace. It is empty for one that is unreadable, or unread since its addresses changed."""
    for name in [name for name, (had, _) in _last.items() if addresses.get(name) != had]:
        del _last[name]
    deadline = time.monotonic() + _SCAN_S
    for name in [*sorted(addresses.keys() - _last.keys()), *_last]:
        _last.pop(name, None)
        _outdated.discard(name)
        _last[name] = addresses[name], _read_one(name, timeout_s)
        if time.monotonic() > deadline:
            break
    return {name: _last[name][1] if name in _last else {} for name in addresses}


def _read_one(namespace: str, timeout_s: float) -> Fields:
    """A failure blinds no host, since none of this holds an address."""
    enter = ["nsenter", f"--net={namespace}"]
    for program in _SAVERS:
        with suppress(ProgramFailed):
            command = [*enter, *containers.tool([program])]
            rules = run(command, timeout_s).decode(errors="replace")
            if _NEUTRONS_CHAIN.search(rules):
                routes = run([*enter, "ip", "-json", "route", "show", "table", "all"], timeout_s)
                found = {"nat": translations_in(rules), "routes": routes_in(routes)}
                about = {"router_read": "true"}
                for name, words in found.items():
                    about |= spread(name, " ".join(sorted(set(words))))
                return about
    return {}


def translations_in(rules: str) -> Iterator[str]:
    """`OUTSIDE,INSIDE` for a floating IP, with `,PROTOCOL,PORTS,PORTS` for a forwarding, and `snat` for the rest."""
    for outside, protocol, outer, inside, inner in _DNAT.findall(rules):
        yield ",".join(filter(None, (outside, inside, protocol, outer.replace(":", "-"), inner)))
    if _SNAT.search(rules):
        yield "snat"


def routes_in(listing: bytes) -> Iterator[str]:
    """The main table's, as `DESTINATION,NEXT_HOP`. Advertised ones and those between neutron's namespaces are none."""
    for route in json.loads(listing):
        for each in route.get("nexthops", [route]):
            hop, is_inner = each.get("gateway", ""), each.get("dev", "").startswith(("rfp-", "fpr-"))
            if hop and route.get("table", "main") == "main" and not (is_inner or hop.startswith("fe80:")):
                world = "::/0" if ":" in hop else "0.0.0.0/0"
                yield f"{world if route['dst'] == 'default' else route['dst']},{hop}"
