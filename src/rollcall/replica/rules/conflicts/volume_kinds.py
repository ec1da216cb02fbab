"""Whether a volume may have several VMs. Only a machine or the operator can say: the backup may predate a retype."""

from collections.abc import Sequence
from typing import Literal

from rollcall.model.export_marks import SHARING_UNPROVEN
from rollcall.model.made_up import attribute
from rollcall.model.rows import AttachmentRow, VolumeRow
from rollcall.replica.facts.backup import blanks

Kind = Literal["single", "multi", "unknown"]


def is_base(attachment: AttachmentRow) -> bool:
    return "backing-store" in attribute(attachment, "features")


def writes(attachment: AttachmentRow) -> bool:
    return not (attribute(attachment, "readonly") == "true" or is_base(attachment))


def told_by_node(served: Sequence[VolumeRow]) -> Kind:
    """Returns the volume's kind by its node's rows. RBD and tgt cannot see it, nor can a script that leaves it out."""
    told = {row.multiattach for row in served if "multiattach" not in blanks.unseen(row)}
    return "unknown" if not told else "multi" if told == {"true"} else "single"


def told_by_disks(attached: Sequence[AttachmentRow]) -> set[Kind]:
    """Returns the kinds that these attachments' `shareable` marks give.

    A disk that lacks the mark tells nothing. Nor does a base, since any volume can have several readers.
    """
    marks = {attribute(row, "shareable") for row in attached if not is_base(row)}
    kinds: dict[str, Kind] = {"true": "multi", "false": "single"}
    return {kinds[mark] for mark in marks & kinds.keys()}


def disks_may_share(served: Sequence[VolumeRow], attached: Sequence[AttachmentRow]) -> bool:
    """Returns whether these disks may share their volume, by their own marks.

    Its node outranks those, unless every disk only reads.
    """
    is_marked = all(attribute(row, "shareable") == "true" for row in attached)
    return is_marked and not (told_by_node(served) == "single" and any(map(writes, attached)))


def is_listed_as_multi(listed: Sequence[VolumeRow]) -> bool:
    return bool(listed) and all(row.multiattach == "true" for row in listed)


def listed_users(listed: Sequence[AttachmentRow]) -> set[str]:
    """Returns the VMs that had the volume while the backup's flag was true. An export may have later ones."""
    return {row.vm for row in listed if not attribute(row, SHARING_UNPROVEN)}


def kind(
    served: Sequence[VolumeRow], attached: Sequence[AttachmentRow], listed: Sequence[VolumeRow], word: Kind | None
) -> Kind:
    """Returns the volume's kind, from its node's rows, its attachments, the backup's rows and the operator's word.

    `shareable` is also how a disk is defined by hand for some other reason, so alone it needs the backup to agree.
    """
    if (told := told_by_node(served)) != "unknown":
        return told
    marks = told_by_disks(attached)
    said = marks | {word} if word else marks
    if len(said) != 1 or (not word and marks == {"multi"} and not is_listed_as_multi(listed)):
        return "unknown"
    return said.pop()
