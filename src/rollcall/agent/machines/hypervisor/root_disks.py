"""A new VM's root disk: a qcow2 overlay on one of the images that the site keeps on this hypervisor."""

import contextlib
import json
import os
from dataclasses import dataclass
from pathlib import Path

from rollcall.agent.machines import programs, settings
from rollcall.common import disk
from rollcall.model.builds import Build
from rollcall.model.ids import as_uuid
from rollcall.model.machine import ActionFailed
from rollcall.model.tables import Tables

FORMATS = "qcow2", "raw"  # An image's suffix says which. Its header is not asked.
_WITHIN_S = 60


@dataclass(frozen=True)
class RootDisk:
    path: Path
    image: Path | None  # None: it is blank.
    size: int  # In bytes. 0: its image's.

    def make(self, owner: tuple[int, int] | None = None) -> bool:
        """Returns whether it is new. One that an earlier try has left is never written to.

        It goes to QEMU's user and group, since a site may have told libvirt to change no owner."""
        if self.path.exists():
            return False
        fresh = self.path.with_suffix(".new")
        try:
            base = self._base(self.image) if self.image else []
            fresh.touch(0o600)
            size = [str(self.size)] * bool(self.size)
            programs.run(["qemu-img", "create", "-q", "-f", "qcow2", *base, str(fresh), *size], _WITHIN_S)
            disk.sync(fresh)
            if owner:
                with contextlib.suppress(PermissionError):  # A file server may decide the owner itself.
                    os.chown(fresh, *owner, follow_symlinks=False)
            fresh.rename(self.path)
            disk.sync(self.path.parent)
        except (OSError, programs.ProgramFailed) as error:
            raise ActionFailed(f"cannot make the root disk {self.path}: {error}") from error
        return True

    def _base(self, image: Path) -> list[str]:
        path, format = str(image.resolve()), image.suffix[1:]  # A link such as `latest` may later lead elsewhere.
        command = ["qemu-img", "info", "--force-share", "--output=json", "-f", format, path]
        if 0 < self.size < (least := json.loads(programs.run(command, _WITHIN_S))["virtual-size"]):
            raise ActionFailed(f"image {image.stem} needs a root disk of at least {-(-least >> 30)} GiB")
        return ["-b", path, "-F", format]


def wanted(rows: Tables, build: Build, kept: settings.RootDisks | None) -> RootDisk | None:
    """Its name has its request's first port, so no other request for the same VM id can get its data."""
    if not (build.image or build.root_gb):
        return None
    if kept is None:
        raise ActionFailed("this hypervisor's configuration has no `root_disks` table")
    path = Path(kept.folder, f"rollcall-{as_uuid(rows['vms'][0][0])}-{as_uuid(rows['ports'][0][0])[:8]}.qcow2")
    images = (Path(kept.images, f"{build.image}.{format}") for format in FORMATS)
    image = next(filter(Path.is_file, images), None) if build.image else None
    if build.image and not image:
        raise ActionFailed(f"{kept.images} has neither {build.image}.qcow2 nor {build.image}.raw")
    return RootDisk(path, image, build.root_gb << 30)
