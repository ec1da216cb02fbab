"""Connects to libvirt as virsh does, with the site's own file of credentials if libvirt asks for a password."""

import ctypes
import functools
import os
import sys
from pathlib import Path

import libvirt

from rollcall.agent.bundle.runtime import SASL_PLUGINS
from rollcall.agent.machines.hypervisor import jobs

_PLUGIN_PATH = 0  # SASL_PATH_TYPE_PLUGIN.
# libvirt takes from its file only the kinds that the caller could also have asked a person for.
_KINDS = [libvirt.VIR_CRED_AUTHNAME, libvirt.VIR_CRED_PASSPHRASE, libvirt.VIR_CRED_REALM]
_REFUSALS = (libvirt.VIR_ERR_AUTH_FAILED, libvirt.VIR_ERR_AUTH_CANCELLED, libvirt.VIR_ERR_AUTH_UNAVAILABLE)
ADVICE = "put a login in /etc/libvirt/auth.conf, or end the source's `uri` with ?authfile=FILE"


def connect(uri: str, *, read_only: bool = False) -> libvirt.virConnect:
    _use_bundled_plugins()
    try:
        return libvirt.openAuth(uri, [_KINDS, _ask_nobody, None], libvirt.VIR_CONNECT_RO * read_only)
    except libvirt.libvirtError as error:
        if is_refusal(error):
            error.args = (f"libvirt refuses the agent; {ADVICE} ({error})",)
        raise


def refusal(uri: str, timeout_s: float) -> str:
    """Returns why libvirt refuses to let the agent act, if it answers so in time."""
    libvirt.registerErrorHandler(lambda *_: None, None)
    try:
        jobs.apart(lambda: connect(uri).close()).result(timeout_s)
    except (libvirt.libvirtError, TimeoutError) as error:
        return str(error) if isinstance(error, libvirt.libvirtError) and is_refusal(error) else ""
    return ""


def is_refusal(error: libvirt.libvirtError) -> bool:
    return error.get_error_code() in _REFUSALS


@functools.cache
def _use_bundled_plugins() -> None:
    """A bundle's own Python has a SASL library that would look for its plugins where its maker keeps them."""
    if (plugins := Path(sys.prefix, SASL_PLUGINS)).is_dir():
        for library in plugins.parent.glob("libsasl2.so.*"):
            ctypes.CDLL(library.name).sasl_set_path(_PLUGIN_PATH, os.fsencode(plugins))


def _ask_nobody(*_: object) -> int:
    return -1
