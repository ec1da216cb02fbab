"""Cursors and other work in real children of a ledger that is driven by hand."""

import asyncio
import io
import os
import signal

import msgspec
import psutil
import pytest
import uvloop
from msgspec.structs import replace
from pyarrow import csv

from rollcall.model.errors import BadInput, Refused, Unavailable
from rollcall.model.requests import Filter, Goal, Ref
from rollcall.model.views import Listing
from rollcall.replica.queries import lists, plans, readings
from rollcall.replica.store import archive, child, surveys
from tests.ledger.desk import Desk, host_row, merged, rows, vm

NAMES = [f"v{n:02}" for n in range(25)]
FIRST = Filter(kind="vm", limit=10, cursor="start")


class Store:
    def __init__(self):
        self.desk = Desk(rows(hosts=[host_row("a")]))
        self.desk.join("a", *(vm(name, "a") for name in NAMES))
        self.desk.settle()
        self.surveys, self._others = surveys.Surveys(self._world, lambda: 1), set(psutil.Process().children())

    async def _world(self):
        self.desk.read("vm", "any")
        return self.desk.world

    async def page(self, wanted=FIRST, **changes):
        return msgspec.json.decode(await self.surveys.listing(replace(wanted, **changes)), type=Listing)

    async def refusal(self, kind, **changes):
        with pytest.raises(kind) as caught:
            await self.page(**changes)
        return caught.value.code

    def children(self):
        return set(psutil.Process().children()) - self._others

    async def has_children(self, count):
        async with asyncio.timeout(20):
            while len(self.children()) != count:
                await asyncio.sleep(0.01)


def on_a_store(test):
    async def run(monkeypatch):
        store = Store()
        try:
            await test(store, monkeypatch)
        finally:
            for cursor in list(store.surveys._cursors.values()):
                cursor.end()

    return lambda monkeypatch: uvloop.run(run(monkeypatch))


@on_a_store
async def test_later_pages_show_nothing_of_what_happened_since_the_first(store, _):
    pages = [await store.page()]
    store.desk.report("a", vm("new", "a"), merged(*(vm(name, "a") for name in NAMES[5:])), why="deleted")
    store.desk.roll_call()
    while pages[-1].next:
        pages.append(await store.page(cursor=pages[-1].next))
    assert [(r.id, r.state) for page in pages for r in page.readings] == [(name, "live") for name in NAMES]
    assert len({page.index for page in pages} | {r.index for page in pages for r in page.readings}) == 1
    assert await store.page(cursor=pages[0].next) == pages[1], "a retry gets the same page"
    assert (await store.page(state="live")).total == 6


@on_a_store
async def test_a_list_that_fits_one_page_or_has_no_cursor_holds_no_child(store, _):
    assert not (await store.page(limit=25)).next and not (await store.page(cursor="")).next
    await store.has_children(0)


@on_a_store
async def test_a_cursor_is_refused_elsewhere_with_other_filters_and_once_unused(store, monkeypatch):
    cursor = (await store.page()).next
    assert await store.refusal(Unavailable, cursor=f"2{cursor[1:]}") == "other-replica"
    assert await store.refusal(BadInput, cursor=cursor, host="a") == "bad-input"
    monkeypatch.setattr(surveys, "CURSOR_S", 0.01)
    await store.page(cursor=cursor)
    await store.has_children(0)
    assert await store.refusal(Refused, cursor=cursor) == "cursor-expired"


@on_a_store
async def test_new_cursors_displace_those_that_nobody_followed(store, _):
    followed = (await store.page(cursor=(await store.page()).next)).next
    idle = [(await store.page()).next for _ in range(2 * surveys.MAX_CURSORS)]
    await store.has_children(surveys.MAX_CURSORS)
    assert await store.refusal(Refused, cursor=idle[0]) == "cursor-expired"
    assert [r.id for r in (await store.page(cursor=followed)).readings] == NAMES[20:]


@on_a_store
async def test_a_caller_that_gives_up_or_a_child_that_dies_costs_no_wrong_page(store, _):
    second = (await store.page()).next
    third = (await store.page(cursor=second)).next
    (pinned,) = store.children()
    os.kill(pinned.pid, signal.SIGSTOP)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(store.page(cursor=second), 0.05)
    os.kill(pinned.pid, signal.SIGCONT)
    assert [r.id for r in (await store.page(cursor=third)).readings] == NAMES[20:]
    pinned.kill()
    await store.refusal(Unavailable, cursor=third)
    assert await store.refusal(Refused, cursor=third) == "cursor-expired"


@on_a_store
async def test_a_childs_refusal_reaches_the_caller_whole(store, _):
    with pytest.raises(Refused) as caught:
        goal = Goal(goal="resolve", ref=Ref(kind="vm", id="v00"), keep="a")
        await store.surveys.ask(lambda world: plans.draft(world, goal))
    assert (caught.value.code, caught.value.message) == ("no-conflict", "v00 is in no conflict.")


def test_an_export_is_the_same_when_other_processes_write_its_tables(monkeypatch):
    desk = Desk(rows(hosts=[host_row("a")], subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}]))
    desk.join("a", vm("v", "a", ip="10.0.0.5"))
    desk.settle()
    archive.write(desk.world, alone := io.BytesIO())
    monkeypatch.setattr(archive, "MANY_SUBNETS", 0)
    archive.write(desk.world, helped := io.BytesIO())
    assert helped.getvalue() == alone.getvalue()


@on_a_store
async def test_a_childs_helpers_keep_their_pipes_whichever_numbers_those_get(*_):
    csv.read_csv(io.BytesIO(b"a\n1\n"))  # Arrow then has a pipe, which it closes by number at each fork.

    def work(out):
        results = [child.meanwhile(lambda out, n=n: out.write(bytes([n]))) for n in range(60)]
        out.write(b"".join(chunk for result in results for chunk in result))

    assert await child.collect(work) == bytes(range(60))


def test_a_shared_address_is_listed_once_and_as_a_read_shows_it():
    desk = Desk(rows(hosts=[host_row("a")]))
    shared = [{"subnet": "s", "ip": "10.0.0.9", "port": f"p{n}", "host": "a", "shared": "true"} for n in range(3)]
    desk.join("a", vm("v", "a", ip="10.0.0.5"), rows(ips=shared))
    desk.settle()
    desk.read("vm", "any")
    found = lists.Selection(desk.world, Filter(kind="ip"))
    pages = [found.page(offset, 1).readings[0] for offset in range(found.total)]
    assert pages == [readings.read(desk.world, Ref(kind="ip", id=ip, within="s")) for ip in ("10.0.0.5", "10.0.0.9")]
