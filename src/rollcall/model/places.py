"""Where an agent runs, as far as it can tell. It says so in each hello."""

from typing import NamedTuple


class Place(NamedTuple):
    """What is not known is empty."""

    kernel: str = ""  # This run of it.
    folder: str = ""  # Of its credentials. A copy is another folder.
    hardware: str = ""  # It outlasts a reboot and a reinstall, and a cloned disk does not take it along.
    home: str = ""  # The folder above the credentials, which stays when a certificate is replaced.

    def __str__(self) -> str:
        return "/".join(self)

    @staticmethod
    def parse(text: str) -> "Place":
        return Place(*text.split("/", 3))

    def is_same_machine(self, other: "Place") -> bool | None:
        """None if nothing tells. Two folders under one kernel may belong to two containers."""
        if self.kernel and self.kernel == other.kernel:
            return self.folder == other.folder or (bool(self.home) and self.home == other.home)
        return self.hardware == other.hardware if self.hardware and other.hardware else None
