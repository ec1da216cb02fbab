"""Whether a signature is recent enough that this machine cannot have obeyed a later store and forgotten it.

No file can tell a reboot from a disk that went back to an earlier image. So after a boot, only a later signature shows
that a store is still in charge. See journal/fresh-signatures.md.
"""

from rollcall.agent.core.effects import Now
from rollcall.model.signed import Generation

SLOW_CLOCK_S = 300.0  # A clock that is seen to be behind by less than this is taken to be behind by all of it.


class Freshness:
    def __init__(self, boot: str = "", since: float = 0.0, copied_from: float = 0.0) -> None:
        # It changes at each boot, and when /run is emptied. Empty: the machine is simulated, and never boots.
        self.kernel = f"{boot} {copied_from}" if copied_from else boot
        self.since = since  # Unix time. A signature must be later than this, as well as than the boot.
        self._boot, self._copied_from = boot, copied_from
        self._doubted: Generation | None = None
        self._unsigned_attempt = 0
        self._was_unsigned = False

    def superseded(self, at: float) -> None:
        """This host has obeyed another store, whose generation was signed then."""
        self.since, self._doubted = max(self.since, at), None

    def welcomed(self, attempt: int, *, is_signed: bool) -> None:
        """One store gives all the answers to one Hello."""
        self._unsigned_attempt = self._unsigned_attempt if is_signed else attempt
        self._was_unsigned = attempt == self._unsigned_attempt

    def accepts(self, offered: Generation, last_kernel: str, now: Now) -> bool:
        """Of the generation in the last Welcome. `last_kernel` is the one under which it last accepted any."""
        doubted, self._doubted = self._doubted, offered
        if self._was_unsigned or (doubted and doubted.store == offered.store and doubted.signed_at < offered.signed_at):
            return True  # It was signed while this process waited, whatever the clocks say.
        booted_at = now.unix - now.steady
        if last_kernel.startswith(f"{self._boot} "):  # Only /run is new, as in a container.
            booted_at = max(booted_at, self._copied_from)
        if last_kernel and now.unix < offered.signed_at:  # Such a clock dates the boot too early.
            if now.unix + SLOW_CLOCK_S < offered.signed_at:
                return False
            booted_at += SLOW_CLOCK_S
        return offered.signed_at >= max(booted_at, self.since)
