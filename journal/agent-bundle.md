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

An interpreter would free hosts from having the same Python, which is the zip's main cost: a fleet with several systems
needs a bundle for each. But the interpreter needs its own OpenSSL, which libvirt's libraries would then meet in one
process, and it does not free a host from needing a new enough C library and libvirt. We measured only its size.

**libvirt.** PyPI has no wheel of the bindings. The bundle takes them from the environment, or else from the
distribution's package for the same Python, so no compiler is needed on either side. `libvirt.so.0` is the host's own.
The test reads a domain from libvirt's test driver through a bundle.

**No keys.** Packing every host's credentials would save enrolment, but would hand each host the keys of all others for
five years. The bundle holds a token that expires, and the token is never unpacked.

**No guesses.** A host that the roster lacks is refused instead of being taken for a hypervisor, and storage and switches have
no default source. An agent that reads the wrong source answers "nothing here", and that makes things absent.

**Many agents on a machine.** Twenty on one unpacked copy and one core took 5.4 s to unpack, enrol and launch, and all had
connected a second later. Enrolling and unpacking took 1.0 s of processor time; the rest is twenty interpreters starting.
Each agent had 41 MB resident, 20 MB with shared pages divided.

**Not run.** The service path is tested against a stand-in for `systemctl`, and the playbook only with local connections.

## What a bundle needs and leaves

It unpacks into `/opt/rollcall-agent`, and needs 50 MB and a C library as new as its maker's. A new bundle keeps the last `agent.toml` as
`agent.old`, and older `code-` folders may be deleted. With `--dir`, the agent logs to `hosts/HOST/agent.log` there.
Only hypervisors have a default source, since the wrong source would report a full machine as empty.
A token enrols only the hosts that it names, and only while the store has a quorum.
