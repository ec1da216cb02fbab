"""Where an agent runs, as far as it can tell. It says so in each hello."""

from typing import NamedTuple


class Place(NamedTuple):
    """What is not known is empty."""

    kernel: str = ""  # This run of it.
    folder: str = ""  # Of its credentials. A copy is another folder.
    hardware: str = ""  # It outlasts a reboot and a reinstall, and a cloned disk does not take it along.
    home: str = ""  # The folder above the credentials, which stays when a certificate is replaced.
    disk: str = ""  # The file system of `home`.

    def __str__(self) -> str:
        return "/".join(self)

    @staticmethod
    def parse(text: str) -> "Place":
        return Place(*text.split("/", 4))

    def is_same_machine(self, other: "Place") -> bool | None:
        """None if nothing tells. Two folders under one kernel may belong to two containers."""
        if self.kernel and self.kernel == other.kernel:
            is_other_disk = self.disk and other.disk and self.disk != other.disk
            return self.folder == other.folder or (bool(self.home) and self.home == other.home and not is_other_disk)
        return self.hardware == other.hardware if self.hardware and other.hardware else None
