"""Making writes durable."""

import os
from pathlib import Path


def sync(path: str | Path) -> None:
    """Flush a file's content, or a directory's names."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
