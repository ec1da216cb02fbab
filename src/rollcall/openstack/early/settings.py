"""Where neutron's settings say that OVN and its database are."""

import configparser
import re
import ssl
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from string import Template
from urllib.parse import parse_qsl, unquote, urlencode

from rollcall.model.errors import BadInput

NORTH, SOUTH = "nb", "sb"
Sections = Callable[[str], Mapping[str, str]]  # Gives the options of one of neutron's sections.

_USUAL_PORTS = {NORTH: 6641, SOUTH: 6642}
_REMOTE = re.compile(r"unix:(?P<path>/.+)|(?P<kind>tcp|ssl):\[?(?P<host>.+?)\]?:(?P<port>\d+)")
_URL = re.compile(
    r"mysql\+pymysql://(?P<login>(?P<user>[^:/]*)(?::(?P<password>[^@]*))?@)?"
    r"\[?(?P<host>(?<=\[)[^\]]+|[^/:?]*)\]?(?::(?P<port>\d+))?/(?P<database>[^?]+)(?:\?(?P<query>.*))?"
)
# What a URL may say that an option file can say too.
_IN_A_FILE = {"unix_socket": "socket"} | {f"ssl_{n}": f"ssl-{n}" for n in ("ca", "capath", "cert", "key", "cipher")}


@dataclass(frozen=True)
class Remote:
    """One server of one of OVN's databases."""

    side: str
    address: str | tuple[str, int]
    tls: ssl.SSLContext | None = None
    patience_s: float = 0  # It counts as lost after so long a silence, unless this is 0.


@dataclass(frozen=True)
class Database:
    """neutron's own. `place` is in the words of an option file."""

    login: str  # As in the URL.
    user: str
    password: str
    place: dict[str, str]
    query: dict[str, str]

    def url(self, option_file: object) -> str:
        """Returns a URL that names no server and no database. PyMySQL reads the file for those at each connection."""
        return f"mysql+pymysql://{self.login}/?{urlencode(self.query | {'read_default_file': str(option_file)})}"


def remotes(sections: Sections) -> list[Remote]:
    options, found = _expanded(sections, "ovn"), []
    if "ovn_nb_connection" not in options:
        raise BadInput("neutron's settings have no ovn_nb_connection", next_step="Give each file with --config-file.")
    if not (interval_ms := options.get("ovsdb_probe_interval") or "60000").isdecimal():
        raise BadInput(f"ovsdb_probe_interval is {interval_ms!r}, and not a number")
    patience_s = 2 * int(interval_ms) / 1000
    for side, port in _USUAL_PORTS.items():
        for text in options.get(f"ovn_{side}_connection", f"tcp:127.0.0.1:{port}").split(","):
            if not (parts := _REMOTE.fullmatch(text.strip())):
                raise BadInput(f"ovn_{side}_connection has {text!r}, and not tcp:HOST:PORT, ssl:HOST:PORT or unix:PATH")
            tls = _tls(options, side) if parts["kind"] == "ssl" else None
            found.append(Remote(side, parts["path"] or (parts["host"], int(parts["port"])), tls, patience_s))
    return found


def _tls(options: Mapping[str, str], side: str) -> ssl.SSLContext:
    """Returns a context like neutron's, which checks the server's authority and not its name."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    try:
        context.load_verify_locations(options[f"ovn_{side}_ca_cert"])
        context.load_cert_chain(options[f"ovn_{side}_certificate"], options[f"ovn_{side}_private_key"])
    except (KeyError, OSError) as error:
        raise BadInput(f"ovn_{side}_ca_cert, _certificate and _private_key cannot be used: {error}") from error
    return context


def database(sections: Sections) -> Database:
    options = _expanded(sections, "database")
    if not (url := _URL.fullmatch(options.get("connection", ""))):
        raise BadInput("neutron's [database] connection is not a URL of the form mysql+pymysql://USER@HOST/NAME")
    query = dict(parse_qsl(f"{url['query'] or ''}&{options.get('connection_parameters', '')}"))
    file, group = configparser.RawConfigParser(allow_no_value=True), query.pop("read_default_group", "client")
    file.read(query.pop("read_default_file", []))
    place = {name.replace("_", "-"): text.strip("\"'") for name, text in dict(file).get(group, {}).items() if text}
    place |= {name: unquote(url[name]) for name in ("host", "port", "database") if url[name]}
    place |= {name: query.pop(option) for option, name in _IN_A_FILE.items() if option in query}
    user, password = (unquote(url[name] or "") or place.get(name, "") for name in ("user", "password"))
    return Database(url["login"] or "", user, password, place, query)


def _expanded(sections: Sections, name: str) -> dict[str, str]:
    options = sections(name)
    known = {**sections("DEFAULT"), **options}
    return {option: Template(text).safe_substitute(known) for option, text in options.items()}
