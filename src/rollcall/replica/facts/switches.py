"""The ways of applying an entry that releases differ in.

An entry must keep the effect that it had when it was written, because later entries rest on that. So a change to what
an existing kind of entry does gets a row here, and its code asks `Facts.since`. Rules that only judge need none.
"""

from enum import Enum, unique


@unique
class Switch(Enum):
    """The first format of entries that is applied in the new way, and what that way is."""

    ALLOWANCE = 4, "A report is dropped once its host has used up its allowance."
    UNFIT_HAS_OBEYED = 4, "A host that is unfit counts as having saved the generation."
    ENDING_KEEPS_MIGRATION = 4, "A row that left its host keeps the id of its migration."
    DESTINATION_AWAITED = 4, "The destination of a migration is awaited."
    GIVEN_UP_IS_HELD_AGAIN = 4, "A host's copy brings back a reservation that was given up."
    REJOINING_IS_NEWS = 4, "Addresses that a newly described subnet renames count as changed."
    UNVOUCHED_WORDS_END = 4, "An operator's word for which nobody can vouch is not put back."
    STANDBY_SUSPENDS_WORDS = 4, "A cold start before the rebuild suspends the operator's words too."
    EVERY_VOUCHER_AWAITED = 4, "Suspended words wait for every host that could vouch."
    SERVICE_NEEDS_GUARANTOR = 4, "A host does not become a guarantor by obeying alone."
    FORGETFUL_HOSTS = 4, "A host whose memory is younger than its last report is noted as forgetful."
    RENEWAL_REGRANTS = 4, "A renewal gives a new session to each host that has not yet reported in its own."
    STORED_BY_PATH = 5, "A storage node's volume is the backup's that has its path."
    IDS_NEED_AN_ERA = 5, "A request whose id has no era opens no job, and gets no refusal."
    REPORTS_KEEP_PROOFS = 5, "A hand-back keeps its incident's proofs of absence, for the customers' reports."
    OTHER_VERSIONS_NOTED = 5, "An agent that a gateway turns away for its version is noted."
    PATH_AND_POWER_GUARDED = 5, "A next backup is refused if it has lost its volumes' paths or its VMs' power."
    DISABLED_GUARDED = 5, "A next backup enables no host by leaving out its row, or the column `disabled`."
    KEEPERS_REPLACED = 5, "Another host takes over the copies of reservations that a retired one kept."
    BACKUP_PROVES_NO_ABSENCE = 5, "A next backup frees no address of a card that hides its own, nor of an unheard host."
    LAPSES_ARE_DATED = 5, "A host that becomes unsure of what left it keeps the last call that it had answered."

    def __init__(self, first_format: int, meaning: str) -> None:
        self.first_format = first_format
