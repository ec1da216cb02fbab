"""Writes a bundle from the packages that are installed here, so it needs no network."""

import hashlib
import io
import marshal
import os
import subprocess
import sys
import sysconfig
import zipfile
from collections.abc import Iterator
from contextlib import suppress
from importlib.machinery import PathFinder
from importlib.metadata import distributions
from importlib.util import MAGIC_NUMBER, cache_from_source, source_hash
from pathlib import Path

import msgspec

from rollcall.agent.bundle import runtime
from rollcall.agent.bundle.manifest import Manifest
from rollcall.common.net import pki
from rollcall.model.errors import BadInput

HERE = Path(__file__).parent
PYTHON, ABI = sysconfig.get_python_version(), sysconfig.get_config_var("SOABI")
OWN = "__init__.py agent client model"
OWN += " common/__init__.py common/config.py common/disk.py common/display.py common/logs.py common/net"
LIBRARIES = "_cffi_backend cryptography msgspec psutil structlog tomli_w uvloop xxhash zstandard"
LIBVIRT = "libvirt libvirtmod libvirt_qemu libvirtmod_qemu"
UNUSED = ("_cffi.",)  # zstandard's second backend, for PyPy: 12 MB.
MAIN = b"from rollcall.agent.bundle.run import main\n\nmain()\n"


def write(path: Path, manifest: Manifest) -> None:
    found = dict(_own_files()) | dict(_library_files(LIBRARIES, sys.path))
    if manifest.needs_libvirt(manifest.hosts):
        found |= _libvirt_files()
    code = {name: each.read_bytes() for name, each in found.items()} | {"__main__.py": MAIN}
    python = runtime.files(each for name, each in found.items() if name.endswith(".so"))
    folder, packed = _named("code", code), io.BytesIO()
    with zipfile.ZipFile(packed, "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("__main__.py", (HERE / "unpack.py").read_text().replace("@ABI@", ABI))
        archive.writestr("manifest.json", msgspec.json.encode(manifest))
        for name, data in code.items():
            archive.writestr(f"{folder}/{name}", data)
            if name.endswith(".py"):
                archive.writestr(cache_from_source(f"{folder}/{name}", optimization=""), _bytecode(name, data))
        folder = _named("python", python)
        for name, data in python.items():
            archive.writestr(f"{folder}/{name}", data)
    pki.write_private(path, _header(packed.getbuffer().nbytes) + packed.getvalue())


def _named(kind: str, files: dict[str, bytes]) -> str:
    """Returns a folder's name that changes with its files."""
    return f"{kind}-{hashlib.sha256(msgspec.msgpack.encode(files, order='sorted')).hexdigest()[:16]}"


def _header(archive_bytes: int) -> bytes:
    text, system = (HERE / "header.sh").read_text(), os.uname()
    text = text.replace("@PYTHON@", PYTHON)
    text = text.replace("@SYSTEM@", f"{system.sysname} {system.machine}").replace("@BYTES@", "@" * 12)
    return text.replace("@" * 12, f"{len(text) + archive_bytes:<12}").encode()


def _bytecode(name: str, source: bytes) -> bytes:
    """A checked, hash-based .pyc (PEP 552), so that thousands of hosts do not each compile the same files."""
    code = compile(source, name, "exec", dont_inherit=True, optimize=0)
    return MAGIC_NUMBER + (0b11).to_bytes(4, "little") + source_hash(source) + marshal.dumps(code)


def _files(top: Path, base: Path) -> Iterator[tuple[str, Path]]:
    for path in sorted(top.rglob("*")) if top.is_dir() else [top]:
        runs = path.suffix in (".py", ".service") or ".so" in path.suffixes
        if path.is_file() and runs and not path.name.startswith(UNUSED):
            yield str(path.relative_to(base)), path


def _own_files() -> Iterator[tuple[str, Path]]:
    package = HERE.parents[1]
    for name in OWN.split():
        yield from _files(package / name, package.parent)


def _library_files(modules: str, search: list[str]) -> Iterator[tuple[str, Path]]:
    for module in modules.split():
        if not (spec := PathFinder.find_spec(module, search)) or not spec.origin:
            raise BadInput(f"a bundle needs the module {module}, which is not installed here")
        top = Path(spec.origin).parent if spec.submodule_search_locations else Path(spec.origin)
        for each in (top, *top.parent.glob(f"{module}.libs")):
            yield from _files(each, top.parent)
        for distribution in distributions(name=module.strip("_").removesuffix("_backend"), path=search):
            for file in distribution.files or ():
                if file.name.startswith(("LICENSE", "COPYING")):
                    yield f"licences/{module}/{file.name}", Path(str(file.locate()))


def _libvirt_files() -> dict[str, Path]:
    """PyPI has no wheel of libvirt's bindings, so the distribution's package for this Python will do as well."""
    search = list(sys.path)
    with suppress(OSError, subprocess.CalledProcessError):
        command = [f"/usr/bin/python{PYTHON}", "-I", "-c", "import sys; print(*sys.path, sep='\\n')"]
        search += subprocess.check_output(command, text=True).splitlines()
    try:
        return dict(_library_files(LIBVIRT, search))
    except BadInput as error:
        next_step = f'Install python3-libvirt for Python {PYTHON}, or run pip install ".[libvirt]", on this machine.'
        raise BadInput(error.message, next_step=next_step) from error
