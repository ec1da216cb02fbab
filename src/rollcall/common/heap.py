"""Giving a process's freed memory back to the system."""

import ctypes


def trim() -> None:
    """glibc keeps the pages of a freed block for as long as anything above it in the heap is in use."""
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)
