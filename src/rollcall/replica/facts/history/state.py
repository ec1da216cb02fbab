"""What is stored of the history that may be lost."""

import msgspec

BY_AN_OPERATOR, BY_AN_OVERRIDE = "*", "**"  # In place of a host in `rolled_back`.


class Suspension(msgspec.Struct):
    """What counts again once enough agents have vouched. See `suspension`."""

    # By host: the position that it remembers must be before this.
    guarantors: dict[str, int] = msgspec.field(name="witnesses")
    needed: int
    vouched: set[str] = set()
    attested: set[str] = set()
    of_the_list: bool = False
    awaited: set[str] = set()  # However many others vouch, each of these may be the only one that was told.


class Inquiry(msgspec.Struct):
    """The era began with no generation. Only agents can tell whether a lost history had one. See `losses`."""

    generations: list[int]  # This history's: its last before the era, and each since.
    unheard: set[str]  # Hosts that had reported before the era, and have not said since what they remember.
    spared: int  # So many of them need not.
    has_old_words: bool = True  # The operator had said something of a host that a lost history may have undone.


class HistoryState(msgspec.Struct):
    era: str = ""  # A random name, so that no two histories have one era in common.
    cold: int = 0  # Where it began.
    may_hide_grants: bool = False  # A lost history, or another store, may have had a generation and made VMs.
    inquiry: Inquiry | None = None  # Until a loss is known.
    rolled_back: str = ""  # The host that remembers a later history, until the epoch is advanced.
    unvouched: set[int] = set()  # Sources that were reachable before the era, and for which provisions still wait.
    suspension: Suspension | None = None
    list_in_doubt: bool = False  # The list of hosts rests on a roster or a retirement that is suspended.
    retired_in_doubt: bool = False  # On a retirement, for which no cables make up.
    returned: dict[str, int] = {}  # Hosts that were said to be off, gone or not to exist: when each came back.
    # Agents sync a position from here on before they answer a call.
    sync_from: int = msgspec.field(default=0, name="last_return")
    # Where each era since the rebuild ended, and under "" the rebuild's own. Only there can a lost history branch off.
    ended: dict[str, int] = {}
    forgetful: set[str] = set()  # Hosts that may have a lost history's step under way, and keep no record of it.
    # By source: the last session of an agent with the credentials of its last report. It has its steps there.
    recovered: dict[int, int] = {}
    # The rest is of `guarantors`.
    guarantors: set[str] = msgspec.field(default_factory=set, name="witnesses")
    obeyed: set[str] | None = None  # The hosts that have in this incident, until they are a `majority`.
    to_vouch: dict[str, int] = {}  # By host: the position that it remembers must be before this.
    unsearched: int = 0  # The last cold start that may have lost a history, until an incident has found all its VMs.
    is_upgraded: bool = False  # From a release that served ids with no era, as it may have in a lost history too.

    def assume_a_loss(self) -> None:
        """Takes the last cold start to have lost a history, so that no guarantor need vouch any more."""
        self.unsearched, self.to_vouch = self.cold, {}

    def note_later_history(self, host: str) -> None:
        """Closes the store until the epoch is advanced, on the word of this host or of `BY_AN_OPERATOR`."""
        self.rolled_back = host

    def note_kept_credentials(self, source: int, session: int) -> None:
        self.recovered[source] = session

    def wait_no_longer(self) -> None:
        """Lets provisions go ahead without the agents that have not come back since the cold start."""
        self.unvouched.clear()

    def note_nothing_queued(self, host: str) -> None:
        """Takes the operator's word that no forgotten step will land there."""
        self.forgetful.discard(host)

    @property
    def is_first_to_serve(self) -> bool:
        """Returns whether no earlier era served a request, as far as the state and the agents' memories show."""
        return not (self.may_hide_grants or (self.inquiry and len(self.inquiry.unheard) > self.inquiry.spared))
