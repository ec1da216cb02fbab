"""Whether a signature is recent enough that this machine cannot have obeyed a later store and forgotten it.

No file can tell a reboot from a disk that went back to an earlier image. So after a boot, only a later signature shows
that a store is still in charge. See journal/fresh-signatures.md.
"""

from rollcall.agent.core.effects import Now
from rollcall.model.signed import Generation


class Freshness:
    def __init__(self, kernel: str = "", since: float = 0.0) -> None:
        self.kernel = kernel  # Changes at each boot. Empty: the machine is simulated, and never boots.
        self.since = since  # Unix time. A signature must be later than this, as well as than the boot.
        self._doubted: Generation | None = None

    def accepts(self, offered: Generation, has_rebooted: bool, now: Now) -> bool:
        doubted, self._doubted = self._doubted, offered
        if doubted and doubted.store == offered.store and doubted.signed_at < offered.signed_at:
            return True  # It was signed anew while this process waited, whatever the clocks say.
        is_behind = has_rebooted and now.unix < offered.signed_at  # Such a clock dates the boot too early.
        return not is_behind and offered.signed_at >= max(now.unix - now.steady, self.since)
