"""The Python that makes a bundle, with every library that it and the agent load, for hosts whose own cannot run them.

It starts through its own copy of the dynamic loader, so it needs nothing of the host but the kernel and a shell.
"""

import os
import re
import subprocess
import sys
import sysconfig
from collections.abc import Iterable, Iterator
from pathlib import Path

from rollcall.model.errors import BadInput

SASL_PLUGINS = "lib/sasl-plugins"
_UNUSED = re.compile(
    r"tests?|idlelib|tkinter|turtle.*|ensurepip|venv|lib2to3|distutils|pydoc_data|config-.*|(site|dist)-packages"
    r"|__pycache__|sitecustomize\.py"
    r"|(_?curses|_tkinter|readline|_g?dbm|_sqlite3|_crypt|nis|ossaudiodev|_?test|_ctypes_test|_?xx|_codecs_).*"
)
# The path of the libraries is no variable, which the host's own programs would inherit.
_LAUNCHER = """#!/bin/sh
top=${{0%/bin/*}}
exec "$top/lib/{loader}" --library-path "$top/lib" "$top/bin/python.elf" "$@"
"""


def files(extensions: Iterable[Path]) -> dict[str, bytes]:
    """Returns its files by their names. `extensions` are the agent's own native modules."""
    program, own = Path(os.path.realpath(sys.executable)), dict(_standard_library())
    libraries = _libraries([program, *extensions, *(path for path in own.values() if path.suffix == ".so")])
    if sasl := libraries.get("libsasl2.so.2") or libraries.get("libsasl2.so.3"):  # libvirt logs in with these.
        plugins = sorted((sasl.resolve().parent / "sasl2").glob("*.so"))
        own |= {f"{SASL_PLUGINS}/{path.name}": path for path in plugins}
        libraries |= _libraries(plugins)
    if not (loader := next((name for name in libraries if name.startswith("ld")), "")):
        raise BadInput(f"{program} is not linked dynamically, so a bundle cannot carry it")
    own |= {f"lib/{name}": path for name, path in libraries.items()} | {"bin/python.elf": program}
    launcher = _LAUNCHER.format(loader=loader).encode()
    return {name: path.read_bytes() for name, path in own.items()} | {"bin/python": launcher}


def _standard_library() -> Iterator[tuple[str, Path]]:
    top = Path(os.__file__).parent
    for folder, folders, names in os.walk(top):
        folders[:] = sorted(name for name in folders if not _UNUSED.fullmatch(name))
        for path in (Path(folder, name) for name in sorted(names) if not _UNUSED.fullmatch(name)):
            if path.suffix in (".py", ".so"):
                yield f"{sys.platlibdir}/python{sysconfig.get_python_version()}/{path.relative_to(top)}", path


def _libraries(files: list[Path]) -> dict[str, Path]:
    """Returns all that these load, by the names under which they ask for each."""
    try:
        listing = subprocess.run(["ldd", *files], capture_output=True, text=True).stdout if files else ""
    except OSError as error:
        raise BadInput(f"making a bundle needs ldd: {error}") from error
    found = re.findall(r"(?m)^\t(?:(\S+) => )?(/.+) \(0x", listing)
    return {os.path.basename(name or path): Path(path) for name, path in reversed(found)}
