"""What each segment says of itself: how much of it was synced, and whether another follows.

Without that, a log that has lost its end looks like one that was never longer. The mark is in the header of the
segment's first frame, which lies within one sector. It moves after the sync that it tells of, and before the
acknowledgement, and the next sync takes it along.
"""

from rollcall.replica.log import frames
from rollcall.replica.log.folder import Folder
from rollcall.replica.log.frames import Damaged, Frame

SUFFIX = ".segment"


def name_of(segment: int) -> str:
    return f"{segment:012}{SUFFIX}"


class Marks:
    def __init__(self, folder: Folder) -> None:
        self._folder = folder
        self._openings: dict[int, Frame] = {}  # As on the disk. The stamp is 1 if another segment follows.
        self._ends: dict[int, int] = {}

    def note(self, segment: int, first: Frame, end: int) -> None:
        """The segment is synced up to `end`. `first` counts only if the segment is new."""
        if segment not in self._openings:
            self._openings[segment] = first._replace(body=bytes(first.body))
        self._ends[segment] = end

    def forget(self, segment: int) -> None:
        self._openings.pop(segment, None)
        self._ends.pop(segment, None)

    def write(self) -> None:
        newest = max(self._ends)
        for segment, end in self._ends.items():
            opening, continued = self._openings[segment], int(segment < newest)
            if (opening.stamp, opening.synced) != (continued, end):
                opening = opening._replace(stamp=continued, synced=end)
                self._folder.write(name_of(segment), 0, [frames.header(opening)])
                if continued:
                    self._folder.sync(name_of(segment))
                self._openings[segment] = opening

    def check_found(self) -> None:
        """Whether all that was noted reaches as far as its marks say."""
        for segment, opening in self._openings.items():
            if (end := self._ends[segment]) < opening.synced:
                raise Damaged(f"{name_of(segment)} is whole up to byte {end}, but {opening.synced} had been synced")
            if opening.stamp and segment + 1 not in self._openings:
                raise Damaged(f"{name_of(segment + 1)} was begun, and is missing or unreadable")

    def check_files(self, names: list[str]) -> None:
        for segment, end in self._ends.items():
            if name_of(segment) not in names or self._folder.size(name_of(segment)) < end:
                raise Damaged(f"{name_of(segment)} was removed or cut short while it was in use")
