"""A reader of the feed, which keeps the last change of each VM."""

from msgspec.structs import replace

from rollcall.model.feed import FeedQuery
from rollcall.replica.queries import feed


class Billing:
    def __init__(self, limit=1000):
        self.limit, self.cursor, self.vms = limit, "", {}

    def take(self, page):
        self.cursor = page.cursor
        for change in page.changes:
            # History may drop the last addresses of a VM that no host has.
            self.vms[change.vm] = replace(change, index=0, at=0, addresses=change.addresses * bool(change.hosts))
            if change.state in ("deleted", "absent"):
                del self.vms[change.vm]
        return page

    def step(self, world):
        return self.take(feed.page(world, FeedQuery(cursor=self.cursor, limit=self.limit)))

    def read(self, world):
        """To the end."""
        pages = [self.step(world)]
        while pages[-1].more:
            pages.append(self.step(world))
        return [change for page in pages for change in page.changes]


def listing(world):
    (fresh := Billing()).read(world)
    return fresh.vms
