"""What Rollcall has done to customers' resources, for their reports."""

import msgspec

from rollcall.model.requests import Kind

MAX_DEEDS = 300_000


class Subject(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One customer's resource that an action touches."""

    project: str
    kind: Kind
    id: str
    name: str = ""
    detail: str = ""


class Deed(msgspec.Struct, frozen=True, array_like=True, gc=False):
    at: float
    action: str
    host: str
    subject: Subject
    certain: bool = True


class Record(msgspec.Struct):
    """Of one incident."""

    deeds: list[Deed] = []
    dropped: int = 0

    def add(self, deeds: list[Deed]) -> None:
        self.deeds += deeds
        if len(self.deeds) > MAX_DEEDS:
            del self.deeds[: MAX_DEEDS // 10]
            self.dropped += MAX_DEEDS // 10


class Deeds(msgspec.Struct):
    present: Record = msgspec.field(default_factory=Record)
    last: Record = msgspec.field(default_factory=Record)  # Of the incident that was last handed back.

    def end_incident(self) -> None:
        self.last, self.present = self.present, Record()
