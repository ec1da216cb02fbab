"""The files that neutron's DHCP agent writes for dnsmasq: one folder for each network.

The `leases` file is never read. The agent makes up a lease for every port when it restarts, so a lease proves nothing.
"""

import contextlib
import re
from collections import defaultdict
from collections.abc import Iterator
from itertools import filterfalse, groupby
from operator import attrgetter
from pathlib import Path

from rollcall.agent.machines import containers, oslo, processes, settings
from rollcall.agent.machines.network import witnesses
from rollcall.agent.machines.network.addresses import (
    Range,
    add_subnets,
    add_witnessed,
    addresses_in,
    canonical_cidr,
    legible,
    mentioned_in,
)
from rollcall.agent.machines.network.dhcp_options import has_port_options, options_by_tag
from rollcall.agent.machines.processes import Process
from rollcall.agent.machines.source import Fields, Reading, Source, fields_of
from rollcall.common import disk
from rollcall.model.dhcp import Options
from rollcall.model.ids import UUID, subnet_id
from rollcall.model.machine import ActionFailed
from rollcall.model.signed import Action
from rollcall.model.tables import Tables

# Our own bindings, in dnsmasq's syntax. They cannot go in `host`, which neutron rewrites.
BINDINGS = "rollcall-hosts"

_DEFAULTS = {"state_path": "/var/lib/neutron", "dhcp_confs": "$state_path/dhcp"}
_MAC = re.compile(r"([0-9a-f]{2}:){5}[0-9a-f]{2}", re.IGNORECASE)
_COMMENT = re.compile(r"\s#")  # Within a word, it is part of that.
_RANGE = re.compile(r"--dhcp-range=set:(?P<tag>[^,]+),(?P<start>[^,]+),[a-z-]+,(?P<mask>[\d.]+),")
_HOST_FILE = re.compile(r"--dhcp-hostsfile=(?P<folder>.*/(?P<network>[^/]+))/host")
_FILES = re.compile(
    r"\s*-*(conf-(file|dir)|dhcp-(hosts|opts)(file|dir)|addn-hosts|hostsdir)"
    r'\s*=\s*"?(?P<path>/[^,"]+?)"?\s*(,.*|\s#.*)?'
)
_SEPARATING_SLASH = re.compile(r"/(?!\d{1,3}(?![\w.:/]))")  # As after a domain or in a URL: no prefix length follows.
_NEUTRONS = re.compile("/(host|opts|addn_hosts)$|^/dev/null$")
_ROUTER = re.compile(r"^tag:(?P<tag>[^,]+),option:router,(?P<gateway>[\d.]+)$", re.MULTILINE)

_Entries = dict[Path, list[tuple[str, Fields]]]  # Of each folder's `host` file.


class Dnsmasq(Source):
    may_act_late = False

    def __init__(self, host: str, described: settings.Dnsmasq) -> None:
        self._host = host
        self._described = described
        self.actions = ("bind", "unbind") if described.is_registrar(host) else ()
        # Only the command line has a network's ranges, and neutron restarts dnsmasq at will.
        self._commands: dict[Path, list[str]] = {}

    def read(self) -> Reading:
        directory = Path(self._described.directory) if self._described.directory else _neutrons_directory()
        reading, folders = Reading(self._host), sorted(_folders(directory))
        servers, strangers = _servers(folders)
        self._commands = {
            folder: servers[folder].arguments if folder in servers else self._commands.get(folder, [])
            for folder in folders
        }
        for path in strangers:
            reading.doubt("ips", f"A dnsmasq serves {path}, which is not under `directory` ({directory}).")
        for folder in folders:
            _check_server(reading, folder, servers.get(folder))
        entries = {folder: list(host_entries(_text(folder / "host"))) for folder in folders}
        for network, own in groupby(sorted(folders, key=attrgetter("name")), attrgetter("name")):
            self._read_network(reading, network, {folder: entries[folder] for folder in own}, servers)
        directory.stat()  # If its container has ended meanwhile, every file has read as empty.
        reading.say("omits", "service-ports")
        witnesses.add_surroundings(reading, (), (), self._described.timeout_s)
        return reading

    def _read_network(self, reading: Reading, network: str, folders: _Entries, servers: dict[Path, Process]) -> None:
        ranges, held, kept, mtu = set[Range](), defaultdict[str, Fields](dict), set[str](), ""
        for folder in folders:
            command, options = self._commands[folder], _text(folder / "opts")
            if has_port_options(options, _text(folder / "host")):
                reading.say("port_options", "true")
            kept.update(_kept_back([*command, *options.splitlines(), *_configured(reading, servers.get(folder))]))
            # A tenant may give a port's option any text.
            gateways = {tag: ip for tag, value in _ROUTER.findall(options) for ip in addresses_in([value])}
            ranges.update(_ranges(command, gateways, options_by_tag(options)))
            mtu = next((word.rpartition(",")[2] for word in command if "=option:mtu," in word), mtu)
            served = (ip for ip in _own_addresses(servers.get(folder)) if any(ip in each for each in ranges))
            for ip, role in (dict.fromkeys(gateways.values(), "gateway") | dict.fromkeys(served, "dhcp")).items():
                held[ip]["role"] = role
            for ip, about in dict(folders[folder]).items():
                held[ip] |= about
            for ip, port in _bindings(folder).items():
                held[ip]["port"] = port
        add_subnets(reading, self._described, network, ranges, mtu, kept - held.keys())
        for ip, about in held.items():
            add_witnessed(reading, self._described, subnet_id(network, ip), ip, **about)

    def offers(self, action: Action, rows: Tables) -> bool:
        wanted = fields_of(rows, "ips") if action in ("bind", "unbind") else []
        return self._described.is_registrar(self._host) and len(wanted) == 1 and bool(self._folders_of(wanted[0]))

    def act(self, action: Action, rows: Tables) -> None:
        (wanted,) = fields_of(rows, "ips")
        ip, port, folders = wanted["ip"], wanted["port"], self._folders_of(wanted)
        if not folders:
            raise ActionFailed(f"dnsmasq does not serve {wanted['subnet']} here")
        folder = next((folder for folder in folders if ip in _bindings(folder)), folders[0])
        bindings = _bindings(folder)
        if action == "unbind":
            if bindings.pop(ip, None) is None:
                raise ActionFailed(f"{ip} is neutron's entry, not Rollcall's; delete its port in neutron")
        elif not re.fullmatch(r"[^\s,#]*", port):
            raise ActionFailed(f"a dnsmasq file cannot hold the port id {port!r}")
        elif bindings.setdefault(ip, port) != port or any(ip in _entries(each) for each in folders):
            raise ActionFailed(f"{ip} is taken")
        _save(folder, bindings)

    def _folders_of(self, address: Fields) -> list[Path]:
        return [folder for folder in self._commands if subnet_id(folder.name, address["ip"]) == address["subnet"]]


def _neutrons_directory() -> Path:
    """Where packages have it, unless the DHCP agent is in a container."""
    for process in (each for each in oslo.masters("neutron-dhcp-agent") if containers.has_own_mounts(each.pid)):
        pid, files = process.pid, oslo.named_files(process) or ["/etc/neutron/neutron.conf"]
        with contextlib.suppress(*oslo.UNREADABLE):
            values = _DEFAULTS | oslo.section("DEFAULT", (oslo.seen_by(pid, file) for file in files))
            if folder := oslo.folder(values, "dhcp_confs"):
                return oslo.seen_by(pid, folder)
    return Path(_DEFAULTS["state_path"], "dhcp")


def _folders(directory: Path) -> Iterator[Path]:
    """`NETWORK`, or `SEGMENTATION_ID/NETWORK` for each segment of a routed network."""
    for folder in filter(Path.is_dir, directory.iterdir()):
        yield folder
        if folder.name.isdecimal():
            yield from filter(Path.is_dir, folder.iterdir())


def _check_server(reading: Reading, folder: Path, server: Process | None) -> None:
    """A folder with neither server nor host file is one that neutron is setting up."""
    file = folder / "host"
    if server is None and file.exists():
        why = f"No dnsmasq can be found for network {folder.name}, so its ranges and its own address are not known."
        reading.doubt("ips", f"{why} Start it, or remove {folder} if the network is gone.")
    elif server and not file.exists():
        why = f"The dnsmasq of network {folder.name} runs, but {file} is missing, so its entries are not known."
        reading.doubt("ips", f"{why} Restore the file, or stop that dnsmasq if the network is gone.")


def _entries(folder: Path) -> dict[str, Fields]:
    return dict(host_entries(_text(folder / "host")))


def host_entries(text: str) -> Iterator[tuple[str, Fields]]:
    """A line is `MAC,NAME,ADDRESS`, perhaps with tags, a client id and further IPv6 addresses, or with no address.

    A tenant chooses the client id. Even if dnsmasq takes the rest for a comment, the address is that port's.
    """
    for line in filterfalse(_is_comment, text.split("\n")):
        words = [_COMMENT.split(word)[0].strip().strip('"') for word in legible(line).split(",")]
        about = {
            "mac": next((word.lower() for word in words if _MAC.fullmatch(word)), ""),
            "hostname": next((word for word in words if word[:1].isalpha() and ":" not in word), ""),
        }
        for ip in addresses_in(words):
            yield ip, about


def _is_comment(line: str) -> bool:
    return line.lstrip().startswith("#")


def _text(path: Path) -> str:
    try:
        return path.read_text("utf-8-sig")
    except FileNotFoundError:
        return ""  # Neutron makes the folder before its files.


def _servers(folders: list[Path]) -> tuple[dict[Path, Process], list[str]]:
    """The process that serves each folder, and the host files of this machine's other servers for neutron.

    In a container, dnsmasq has another path for its folder, and another number than its pid file gives. So the folder
    is looked up as the process sees it.
    """
    own, servers, strangers = defaultdict[str, list[Path]](list), {}, []
    for folder in folders:
        own[folder.name].append(folder)
    for process in processes.everywhere(lambda process: process.program == "dnsmasq"):
        for found in filter(None, map(_HOST_FILE.fullmatch, process.arguments)):
            seen = f"/proc/{process.pid}/root{found['folder']}"
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if same := [folder for folder in own[found["network"]] if folder.samefile(seen)]:
                    servers[same[0]] = process
                elif re.fullmatch(UUID, found["network"]) and processes.is_here(process.pid):
                    strangers.append(found["folder"])
    return servers, sorted(strangers)


def _own_addresses(server: Process | None) -> set[str]:
    """The DHCP port's addresses, which its own host file leaves out: those of the server's network namespace."""
    if server is None:
        return set()
    pid = server.pid
    routes, devices = _text(Path(f"/proc/{pid}/net/fib_trie")), _text(Path(f"/proc/{pid}/net/if_inet6"))
    four = re.findall(r"\|-- ([\d.]+)\n\s+/32 host LOCAL", routes)
    six = [":".join(re.findall("....", line[:32])) for line in devices.splitlines()]
    return set(addresses_in(four + six))


def _ranges(command: list[str], gateways: dict[str, str], options: dict[str, Options]) -> Iterator[Range]:
    for found in filter(None, map(_RANGE.match, command)):
        tag = found["tag"]
        uuid = tag.removeprefix("subnet-") if tag.startswith("subnet-") else ""  # Older tags are only numbers.
        yield Range(
            canonical_cidr(f"{found['start']}/{found['mask']}"),
            uuid,
            gateways.get(tag, ""),
            options.get(tag, Options()),
        )


def _configured(reading: Reading, server: Process | None) -> Iterator[str]:
    """The lines of the files that it was told to read besides neutron's, which may name further ones."""
    lines, seen = list(server.arguments if server else ()), set()
    while server and lines:
        yield (line := lines.pop())
        if (found := _FILES.fullmatch(line)) and found["path"] not in seen and not _NEUTRONS.search(found["path"]):
            seen.add(found["path"])
            path = Path(f"/proc/{server.pid}/root/{found['path']}")
            try:
                for file in filter(Path.is_file, path.iterdir()) if path.is_dir() else [path]:
                    lines += file.read_text("utf-8-sig", "replace").splitlines()
            except OSError as error:
                why = f"A dnsmasq has read {found['path']}, which may keep addresses back: {error.strerror}."
                reading.doubt("ips", f"{why} Restore the file.")


def _kept_back(lines: list[str]) -> Iterator[str]:
    """Every address that its settings name, and each range from which it leases to any card."""
    for line in filterfalse(_is_comment, map(str.strip, lines)):
        setting = _COMMENT.split(line)[0].strip()
        if line.partition("=")[0].strip().lstrip("-") != "dhcp-range":
            yield from mentioned_in([_SEPARATING_SLASH.sub(" ", line)], with_spans=False)
        elif "static" not in map(str.strip, setting.split(",")) and len(ends := list(mentioned_in([setting]))) > 1:
            yield from mentioned_in(["..".join(ends[:2])])


def _bindings(folder: Path) -> dict[str, str]:
    """Address -> port."""
    lines = (line.removeprefix("id:").partition(",") for line in _text(folder / BINDINGS).splitlines())
    return {ip: port for port, _, address in lines for ip in addresses_in([address])}


def _save(folder: Path, bindings: dict[str, str]) -> None:
    lines = (f"id:{port},{f'[{ip}]' if ':' in ip else ip}\n" for ip, port in sorted(bindings.items()))
    fresh = folder / f"{BINDINGS}.new"
    fresh.write_text("# Rollcall's bindings, format 1\n" + "".join(lines), "utf-8")
    disk.sync(fresh)
    fresh.replace(folder / BINDINGS)
    disk.sync(folder)
