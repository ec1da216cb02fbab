"""How fast one host may talk to a gateway process. The allowance is the host's, so redialling does not renew it."""

from dataclasses import dataclass

# Everything costs points. A host earns these each second, and can save up for some seconds.
POINTS_PER_S = 5000
SAVED_UP_S = 60
MESSAGE_POINTS = 1
HELLO_POINTS = 250  # Each begins a session, and so a roll call of the fleet.
BYTES_PER_POINT = 1024  # Of a report, uncompressed.
BARRED_S = 10.0
_FORGET_EVERY_S = 60.0


@dataclass(slots=True)
class _Account:
    full_at: float  # When the host will have earned back all that it spent.
    barred_until: float = 0.0


class Rates:
    def __init__(self, now: float) -> None:
        self._accounts: dict[str, _Account] = {}
        self._forgot_at = now

    def is_barred(self, host: str, now: float) -> bool:
        return host in self._accounts and now < self._accounts[host].barred_until

    def spend(self, host: str, points: float, now: float) -> None:
        """It may go into debt, so that one report of the largest size always passes."""
        if (account := self._accounts.get(host)) is None:
            account = self._accounts[host] = _Account(now)
        account.full_at = max(account.full_at, now) + points / POINTS_PER_S

    def admit(self, host: str, points: float, now: float) -> bool:
        """Spend the points, unless the host is in debt. Then bar it until it has repaid that, and a while more."""
        account = self._accounts.get(host)
        if account and account.full_at > now + SAVED_UP_S:
            account.barred_until = account.full_at - SAVED_UP_S + BARRED_S
            return False
        self.spend(host, points, now)
        return True

    def tick(self, now: float) -> None:
        if now > self._forgot_at + _FORGET_EVERY_S:
            self._forgot_at = now
            self._accounts = {host: account for host, account in self._accounts.items() if account.full_at > now}
