"""Apache's configuration, which is all that shows what mod_wsgi runs inside its ordinary workers."""

import glob
import os
import re
from collections.abc import Iterator
from itertools import pairwise, product
from pathlib import Path

from rollcall.agent.machines import processes
from rollcall.agent.machines.processes import Process

PROGRAM = re.compile(r"apache2|httpd(\.worker)?")
# Where distributions keep it, unless `-d` and `-f` say otherwise.
_ROOTS, _FILES = ("/etc/apache2", "/etc/httpd"), ("apache2.conf", "httpd.conf", "conf/httpd.conf")
_DIRECTIVE = re.compile(r"^[ \t]*(ServerRoot|Include|IncludeOptional|WSGIScriptAlias\w*)[ \t]+(.+)", re.I | re.M)
_WORD = re.compile(r"\"([^\"]*)\"|(\S+)")


def wsgi_scripts(process: Process) -> Iterator[str]:
    """The paths of the applications that it mounts. There are none unless it is Apache's main process."""
    if not PROGRAM.fullmatch(process.program) or any(map(_is_apache, processes.ancestors(process.pid)[:1])):
        return
    options, seen = dict(pairwise(process.arguments)), set[tuple[str, str]]()
    roots, files = ([options[name]] if name in options else usual for name, usual in (("-d", _ROOTS), ("-f", _FILES)))
    pending, top = list(product(roots, files)), f"/proc/{process.pid}/root"
    while pending:
        if (each := pending.pop()) in seen:
            continue
        seen.add(each)
        root, pattern = each
        for path in glob.glob(os.path.join(root, pattern).lstrip("/"), root_dir=top):
            if os.path.isdir(f"{top}/{path}"):
                pending.append((root, f"/{glob.escape(path)}/*"))
            for name, rest in _DIRECTIVE.findall(processes.text_of(Path(top, path))):
                match name.lower(), ["".join(word) for word in _WORD.findall(rest)]:
                    case "serverroot", [folder]:
                        root = folder
                    case "include" | "includeoptional", [included]:
                        pending.append((root, included))
                    case "wsgiscriptalias" | "wsgiscriptaliasmatch", [_, script, *_]:
                        yield script


def _is_apache(pid: int) -> bool:
    return bool(PROGRAM.fullmatch(processes.text_of(Path(f"/proc/{pid}/comm")).strip()))
