"""Connects to libvirt as virsh does, with the site's own file of credentials if libvirt asks for a password."""

import libvirt

# libvirt takes from its file only the kinds that the caller could also have asked a person for.
_KINDS = [libvirt.VIR_CRED_AUTHNAME, libvirt.VIR_CRED_PASSPHRASE, libvirt.VIR_CRED_REALM]
_REFUSALS = (libvirt.VIR_ERR_AUTH_FAILED, libvirt.VIR_ERR_AUTH_CANCELLED, libvirt.VIR_ERR_AUTH_UNAVAILABLE)
ADVICE = "put a login in /etc/libvirt/auth.conf, or end the source's `uri` with ?authfile=FILE"


def connect(uri: str, *, read_only: bool = False) -> libvirt.virConnect:
    try:
        return libvirt.openAuth(uri, [_KINDS, _ask_nobody, None], libvirt.VIR_CONNECT_RO * read_only)
    except libvirt.libvirtError as error:
        if is_refusal(error):
            error.args = (f"libvirt refuses the agent; {ADVICE} ({error})",)
        raise


def is_refusal(error: libvirt.libvirtError) -> bool:
    return error.get_error_code() in _REFUSALS


def _ask_nobody(*_: object) -> int:
    return -1
