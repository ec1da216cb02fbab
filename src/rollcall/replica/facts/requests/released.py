"""What it takes to know a repeat of a request that 0.4.0 or an earlier release has served."""

import hashlib
import uuid

from xxhash import xxh3_128_hexdigest

UNDECIDED = "made-before", "history-lost"  # Their saved problems that leave the outcome uncertain.


def port_for(vm: str) -> str:
    digits = xxh3_128_hexdigest(f"port of {vm}".encode())
    return f"{digits[:8]}-{digits[8:12]}-8{digits[13:16]}-8{digits[17:20]}-{digits[20:]}"


def vm_for(store: str, request: str) -> str:
    """Returns the VM id that the command line of 0.4.0 derived for this request."""
    return str(uuid.UUID(bytes=hashlib.sha256(f"{store} {request}".encode(errors="replace")).digest()[:16], version=4))
