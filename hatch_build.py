"""Compiles the C kernels when the package is built. `python hatch_build.py` does the same in a checkout."""

import hashlib
import os
import shlex
import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

SOURCE = Path(__file__).parent / "src"
LIBRARY = "libkernel.so"  # Beside each kernel.c.
FLAGS = ("-std=c11", "-O3", "-Wall", "-Wextra", "-shared", "-fPIC", "-fno-semantic-interposition", "-pthread")


def compile_kernels() -> None:
    for source in SOURCE.rglob("kernel.c"):
        compile_kernel(source)


def compile_kernel(source: Path) -> None:
    # Zig would use all of this machine's instructions, and a wheel must run on other processors too.
    compiler = ["cc"] if shutil.which("cc") else [sys.executable, "-m", "ziglang", "cc", "-mcpu=baseline"]
    digest = hashlib.sha256(b"".join(map(Path.read_bytes, sorted(source.parent.glob("*.c"))))).hexdigest()
    flags = [*FLAGS, *shlex.split(os.environ.get("CFLAGS", "")), f'-DSOURCE_DIGEST="{digest}"']
    # Into a new file: a running replica has the old one mapped.
    fresh = source.with_name(f"{os.getpid()}.so")
    subprocess.run([*compiler, *flags, "-o", fresh, source], check=True)
    fresh.replace(source.with_name(LIBRARY))


class KernelHook(BuildHookInterface):
    def dependencies(self) -> list[str]:
        """A machine with no C compiler gets Zig's, for the build only."""
        return [] if shutil.which("cc") else ["ziglang>=0.13"]

    def initialize(self, version: str, build_data: dict) -> None:
        compile_kernels()
        platform = sysconfig.get_platform().replace("-", "_").replace(".", "_")
        build_data.update(pure_python=False, tag=f"py3-none-{platform}")
        build_data["artifacts"].append(LIBRARY)


if __name__ == "__main__":
    compile_kernels()
