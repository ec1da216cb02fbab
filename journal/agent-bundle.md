# One file for every agent

**Problem.** A rebuild takes seconds, but the agents had to be there first. Each host needed the whole environment
(408 MB, mostly numpy and pyarrow, which an agent never imports), libvirt's headers and a compiler, and a `[machine]` table
written by hand. The manual's offline recipe built Rollcall's own wheel and none of its dependencies.

**Options.** One run each, on a busy 32-core machine with Debian 12 and Python 3.11, from a local disk.

| Packaging | To copy | On disk | Install | The host needs |
| --- | --- | --- | --- | --- |
| All wheels, into a virtual environment | 103 MB, without libvirt | 408 MB | 8.7 s, after making the environment | Python, venv |
| Only the agent's wheels, likewise | 17 MB | 96 MB | 7.6 s | Python, venv |
| **A zip of the modules, with bytecode** | 14 MB | 47 MB | 0.6 s, with enrolment and start | Python |
| That, with an interpreter | 8 MB more with Debian's, 18 MB with one built from source | | Not built | The interpreter's shared libraries |

Both sets of wheels must be fetched before the disaster, and Debian ships `venv` as a separate package. The zip is made
from what is already installed beside `rollcall enroll`, in 3.3 s for a roster of 4,200. It cannot run in place, since
Python loads no extension module from an archive.

**The interpreter** was first left out, so each host needed its maker's minor version of Python. Rocky 9 has 3.9, and Ubuntu 22.04 has 3.10. The second also has libvirt 8.0, with which Debian 12's bindings do not load.

| Option | Outcome |
| --- | --- |
| Run on each host's Python | Seven native libraries and libvirt's bindings for each version, and the source held to 3.9 |
| Download a standalone Python | It needs a network and a further supplier, and leaves the bindings as they are |
| Carry the interpreter alone | Debian 12's needs glibc 2.35, and Rocky 9 has 2.34. Its OpenSSL would meet the host's in one process |
| **Carry it with its loader and every library, libvirt's client included** | Built (agent/bundle/runtime.py). Nothing of the host's is loaded, and libvirt's protocol bridges the versions |

A host uses its own Python if that loads the agent, so that it gets its distribution's updates. Any Python from 3.6 unpacks the archive. A shell alone could, but some minimal systems have no tar.
The launcher passes `--library-path` and sets no variable, which the host's own programs would inherit. For the same reason SASL is told of its plugins by a call.

**Cost.** A bundle for hypervisors grew from 14 MB to 50 MB, of which ICU's data, which libxml2 needs, is the largest part. Every host is sent that, whether it needs it or not.
Making it takes 7.5 s of processor time. One made on Debian 12 read, stopped and started a guest on Debian 11, with glibc 2.31, Python 3.9 and libvirt 7.0, in 62 MB of memory. Rocky, Ubuntu and SELinux were not tried.

**libvirt.** PyPI has no wheel of the bindings. The bundle takes them from the environment, or else from the
distribution's package for the same Python, so no compiler is needed on either side. `libvirt.so.0` is the host's own.
The test reads a domain from libvirt's test driver through a bundle.

**No keys.** Packing every host's credentials would save enrolment, but would hand each host the keys of all others for
five years. The bundle holds a token that expires, and the token is never unpacked.

**No guesses.** A host that the roster lacks is refused instead of being taken for a hypervisor. Its sources are [proposed from evidence](proposed-sources.md).

**Many agents on a machine.** Twenty on one unpacked copy and one core took 5.4 s to unpack, enrol and launch, and all had
connected a second later. Enrolling and unpacking took 1.0 s of processor time; the rest is twenty interpreters starting.
Each agent had 41 MB resident, 20 MB with shared pages divided.

**Not run.** The service path is tested against a stand-in for `systemctl`, and the playbook only with local connections.

## What a bundle needs and leaves

It unpacks into `/opt/rollcall-agent`, and needs 50 MB, or 140 MB with its own Python. A new bundle keeps the last `agent.toml` as
`agent.old`, and older `code-` folders may be deleted. With `--dir`, the agent logs to `hosts/HOST/agent.log` there.
A token enrols only the hosts that it names, and only while the store has a quorum.
