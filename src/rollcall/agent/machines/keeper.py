"""Sees one program to its end, within a time limit and a size limit.

An agent calls `keep` for a program that only reads. For one that acts, it runs this file as a process of its own, which
outlives the agent: killing a program does not recall what it has asked of a daemon, so it is safer to let it finish.
The next agent waits for that process. It imports nothing but the standard library, so that it starts quickly.
"""

import contextlib
import ctypes
import fcntl
import marshal
import os
import re
import select
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from io import BufferedRandom

NEVER_STARTED = -1000  # Not a status that a process can have.
QEMU = re.compile(r"qemu-system-.*|qemu-kvm|qemu|kvm")
OTHER_MONITOR = re.compile("firecracker|cloud-hypervisor|crosvm|lkvm|VBoxHeadless|VirtualBoxVM|vmware-vmx")
_KVM_CPU = "anon_inode:kvm-vcpu"
_OF_GUESTS = (_KVM_CPU, "/dev/kvm", "/dev/net/tun", "/dev/tap", "/dev/vhost-", "/dev/xen/", "/dev/mshv")
# Programs that run no guest themselves. Any other may be a monitor that we have never heard of.
_NO_GUEST = re.compile(
    r"(ba|da|a|k|z)?sh|sudo|env|timeout|flock|xargs|sleep|yes|cat|tee|head|tail|sort|cut|tr|grep|sed|[gm]?awk|jq"
    r"|cp|mv|rm|dd|touch|mkdir|tar|ssh|scp|rsync|curl|wget|ip|virsh|qemu-img|ovs-vsctl|tgtadm|systemctl"
)
_CLOSE_ON_EXEC = 1  # Of memfd_create(2).
_COMPLAINT_BYTES = 400
_LOOK_EVERY_S = 0.02
_SEEK_GUESTS_EVERY_S = 0.2
# Service managers often leave these out of the path, and most tools that we need live there.
_ADMIN_FOLDERS = ":/usr/sbin:/sbin"

# The status (None if it was cut short), the output, what went wrong, and whether it has left a process running.
Ending = tuple[int | None, bytes, str, bool]


class _CutShort(Exception):
    pass


def in_memory(contents: bytes = b"") -> BufferedRandom:
    """Returns a file with no name, which needs no room on a disk."""
    file = open(_memory_file(), "w+b")  # noqa: SIM115
    file.write(contents)
    file.seek(0)
    return file


def _memory_file() -> int:
    """Asks the C library, since a Python that was built against an old one, as conda's is, has no `os.memfd_create`."""
    if (descriptor := int(ctypes.CDLL(None, use_errno=True).memfd_create(b"rollcall", _CLOSE_ON_EXEC))) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor


def search_path() -> str:
    return os.environ.get("PATH", os.defpath) + _ADMIN_FOLDERS


def keep(command: Sequence[str], timeout_s: float, given: bytes, max_bytes: int, *, acting: bool = False) -> Ending:
    name, pipe = command[0], subprocess.PIPE
    environment = os.environ | {"PATH": search_path()}
    with in_memory(given) as stdin, _tripwire() as arm:
        try:
            process = subprocess.Popen(
                command,
                stdin=stdin,
                stdout=pipe,
                stderr=pipe,
                env=environment,
                start_new_session=True,
                preexec_fn=(lambda: arm(-os.getpid())) if acting else None,  # Not safe among the agent's threads.
            )
        except OSError as error:
            return NEVER_STARTED, b"", f"cannot run {name}: {error.strerror}", False
        with process:
            try:
                arm(-process.pid)
                output, complaint = _drain(process, timeout_s, max_bytes, arm if acting else None)
            except BaseException as error:
                if runs_on := acting and _may_have_guest(
                    process.pid
                ):  # Nothing tells which of the rest the guest needs.
                    process.kill()
                    _let_go(pipe.fileno() for pipe in (process.stdout, process.stderr) if pipe)
                else:
                    _end_session(process.pid)
                if isinstance(error, _CutShort):
                    return None, b"", f"{name} {error}", runs_on
                raise
            runs_on = acting and bool(_members(process.pid))
    said = " ".join(complaint.decode(errors="replace").split())
    return process.returncode, output, f"{name} ended with status {process.returncode}: {said}", runs_on


@contextlib.contextmanager
def _tripwire() -> Iterator[Callable[[int], None]]:
    """Once it is armed, the kernel kills that process, or with a minus its group, if this one dies within the block.

    Death closes both ends of a pipe, and whichever goes first signals the owner of the other.
    """
    ends = os.pipe()

    def arm(owner: int) -> None:
        for end in ends:
            fcntl.fcntl(end, fcntl.F_SETOWN, owner)
            fcntl.fcntl(end, fcntl.F_SETSIG, signal.SIGKILL)
            fcntl.fcntl(end, fcntl.F_SETFL, os.O_ASYNC)

    try:
        yield arm
    finally:
        for end in ends:
            fcntl.fcntl(end, fcntl.F_SETFL, 0)
        for end in ends:
            os.close(end)


def _drain(
    process: subprocess.Popen[bytes], timeout_s: float, max_bytes: int, arm: Callable[[int], None] | None
) -> tuple[bytes, bytes]:
    """Like `communicate`, which would let a runaway script fill the memory of a hypervisor.

    It does not reap the process, so that no other session can be given its number meanwhile.
    `arm` is the tripwire of a program that acts.
    """
    deadline, pause_s = time.monotonic() + timeout_s, _LOOK_EVERY_S / 32
    output, complaint = bytearray(), bytearray()
    pipes = {pipe.fileno(): kept for pipe, kept in ((process.stdout, output), (process.stderr, complaint)) if pipe}
    poller, seek_at = select.poll(), 0.0
    for descriptor in pipes:
        poller.register(descriptor, select.POLLIN)
    while True:
        is_late = time.monotonic() > deadline
        if arm and time.monotonic() > seek_at:
            arm(process.pid if _may_have_guest(process.pid) else -process.pid)
            seek_at = time.monotonic() + _SEEK_GUESTS_EVERY_S
        ended = os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        if ended and ended.si_code != os.CLD_EXITED:
            raise _CutShort(f"was killed by signal {ended.si_status}")
        if ended and not pipes:
            break
        if not pipes:
            pause_s = min(2 * pause_s, _LOOK_EVERY_S)
        for descriptor, _ in poller.poll(1000 * (_LOOK_EVERY_S if pipes else pause_s)):
            if data := os.read(descriptor, 1 << 20):
                pipes[descriptor] += data
            else:
                poller.unregister(descriptor)
                del pipes[descriptor]
        del complaint[:-_COMPLAINT_BYTES]
        if len(output) > max_bytes:
            raise _CutShort(f"printed more than {max_bytes >> 20} MiB")
        if ended and arm:
            _let_go(pipes)
            break
        if is_late and (pipes or not ended):
            raise _CutShort(f"did not finish within {timeout_s:g} s")
    return bytes(output), bytes(complaint)


def _let_go(pipes: Iterable[int]) -> None:
    """A guest that was left running has these, and would die writing to nobody."""
    for descriptor in pipes:
        subprocess.Popen(["cat"], stdin=descriptor, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def has_kvm_machine(pid: int) -> bool:
    """Whatever the program's name."""
    return _has_open(pid, _KVM_CPU)


def _has_open(pid: int, *starts: str) -> bool:
    with contextlib.suppress(OSError):
        for number in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):
                if os.readlink(f"/proc/{pid}/fd/{number}").startswith(starts):
                    return True
    return False


def is_guest(pid: int) -> bool:
    """Returns whether it is a known monitor, by its title or its file, or has a device open that guests use."""
    programs = [_program(pid)]
    with contextlib.suppress(OSError):
        programs.append(os.path.basename(os.readlink(f"/proc/{pid}/exe")).removesuffix(" (deleted)"))
    is_known = any(QEMU.fullmatch(each) or OTHER_MONITOR.fullmatch(each) for each in programs)
    return is_known or _has_open(pid, *_OF_GUESTS)


def _may_have_guest(session: int) -> bool:
    for pid in _members(session):
        is_unknown = pid != session and (program := _program(pid)) and not _NO_GUEST.fullmatch(program)
        if is_unknown or is_guest(pid):
            return True
    return False


def _program(pid: int) -> str:
    with contextlib.suppress(OSError), open(f"/proc/{pid}/cmdline", errors="replace") as file:
        return os.path.basename(file.read().partition("\0")[0])
    return ""


def _members(session: int) -> list[int]:
    return [int(name) for name in os.listdir("/proc") if name.isdecimal() and _runs_in(name, session)]


def _end_session(session: int) -> None:
    """Returns once none of it can act. A daemon has left the session, but `timeout` has only left the group."""
    while members := _members(session):
        for pid in members:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.kill(pid, signal.SIGKILL)
        time.sleep(_LOOK_EVERY_S)


def _runs_in(pid: str, session: int) -> bool:
    with contextlib.suppress(OSError):
        if os.getsid(int(pid)) == session:
            with open(f"/proc/{pid}/stat", "rb") as file:
                return file.read().rpartition(b") ")[2][:1] not in b"ZX"
    return False


def _main(_host: str, agent: str) -> None:
    """The next agent finds this process by its arguments. If the agent is still there, the next has yet to look."""
    if os.getppid() == int(agent):
        command, timeout_s, given, max_bytes = marshal.load(sys.stdin.buffer)
        marshal.dump(keep(command, timeout_s, given, max_bytes, acting=True), sys.stdout.buffer)


if __name__ == "__main__":
    _main(*sys.argv[1:])
