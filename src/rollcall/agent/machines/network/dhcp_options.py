"""The `opts` file that neutron writes for dnsmasq: each subnet's gateway, DNS servers and routes."""

import re
from collections import defaultdict

from rollcall.agent.machines.network.addresses import addresses_in
from rollcall.model.dhcp import Options, is_owners

_LINE = re.compile(r"^tag:(?P<tag>subnet-[^,]+),option6?:(?P<name>[\w-]+)(?:,(?P<values>.*))?$", re.MULTILINE)


def has_port_options(opts: str, hosts: str) -> bool:
    """Whether any port has options of its own. neutron writes a client id into `host`, and the others into `opts`."""
    return "\ntag:port-" in f"\n{opts}" or ",id:" in hosts


def options_by_tag(text: str) -> dict[str, Options]:
    found: dict[str, dict[str, list[str]]] = defaultdict(dict)
    for line in _LINE.finditer(text):
        found[line["tag"]][line["name"]] = line["values"].split(",") if line["values"] else []
    return {tag: _options(values) for tag, values in found.items()}


def _options(values: dict[str, list[str]]) -> Options:
    servers, routes = values.get("dns-server"), values.get("classless-static-route", [])
    return Options(
        gateway=next(addresses_in(values.get("router", ())), ""),
        dns=None if servers is None else tuple(each.strip("[]") for each in servers),
        routes=tuple(filter(is_owners, zip(routes[::2], routes[1::2], strict=False))),
    )
