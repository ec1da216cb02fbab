"""Turns the backup's parts into columns on another thread, while the store's own merges reports."""

from concurrent.futures import ThreadPoolExecutor

from rollcall.core.ledger.world import World


class Loader:
    def __init__(self) -> None:
        self._thread = ThreadPoolExecutor(1)

    def top_up(self, world: World) -> None:
        waiting, ahead = world.state.waiting_parts, world.backup.ahead
        if ahead and len(waiting) > ahead.parts and not ahead.busy:
            blocks, ahead.parts = list(waiting.values())[ahead.parts :], len(waiting)
            ahead.finish()
            ahead.work = self._thread.submit(ahead.load, blocks)
