"""Finds the library that installing compiles from native/kernel.c."""

import hashlib
from pathlib import Path

from rollcall_v04.model.errors import RollcallError


def kernel_library(folder: str = "native") -> Path:
    """One built from another source would take its arguments for something else, and crash or answer wrongly."""
    source = Path(__file__).parent / folder / "kernel.c"
    library = source.with_name("libkernel.so")
    digest = hashlib.sha256(b"".join(map(Path.read_bytes, sorted(source.parent.glob("*.c")))))
    if not library.exists():
        problem = "is missing"
    elif digest.hexdigest().encode() not in library.read_bytes():
        problem = f"was not compiled from this {source.name}"
    else:
        return library
    next_step = "Install Rollcall again, which compiles it: `pip install .`, or `pip install -e .` for a checkout."
    raise RollcallError(f"{library} {problem}", code="not-compiled", next_step=next_step)
