"""A backlog must end with its cause. All on a simulated clock."""

import asyncio
import threading
from collections import Counter
from dataclasses import replace

from rollcall.client import Client, turns
from rollcall.client.replies import Failure, Reply
from tests.client.crowd import READ, SERVERS, YES, Crowd, now, stall
from tests.client.test_failover import PROVISION

AT_MOST = turns.AT_ONCE["point"] * len(SERVERS)


async def quick(server, call):
    return await asyncio.sleep(0.005, YES)


def test_reads_are_quick_again_two_seconds_after_a_stall_of_three():
    crowd = stall(can_do=2000, seconds=7)
    assert crowd.median(6, 7) < 2 * crowd.median(0, 1)
    assert not crowd.errors and crowd.requests_per_answer < 1.15
    assert sum(1 <= at < 4 for at, _ in crowd.sent) <= AT_MOST


def test_new_reads_do_not_wait_for_a_backlog_that_is_slow_to_drain():
    crowd = stall(can_do=1000, seconds=7)
    assert crowd.median(6, 7) < 0.5 < crowd.median(2, 3)
    assert not crowd.errors


def test_replicas_that_are_slow_but_answer_get_few_copies():
    async def slow(server, call):
        return await asyncio.sleep(2.5 if now() > 0.5 else 5 * now(), YES)

    crowd = Crowd(slow)
    crowd.run(crowd.stream(READ, 10, 60))
    assert not crowd.errors and crowd.requests_per_answer < 1.2


def test_every_call_leaves_a_replica_that_hangs_however_few_copies_are_left():
    async def first_hangs(server, call):
        return await asyncio.sleep(60 if server == SERVERS[0] else 0.005, YES)

    async def burst():
        while crowd.client.turns["point"].take_copy():
            pass
        await asyncio.gather(*(crowd.ask(READ) for _ in range(500)))

    crowd = Crowd(first_hangs)
    crowd.run(burst())
    assert not crowd.errors and max(took for _, took, _ in crowd.ended) < 0.5


def test_no_caller_starves_while_others_ask_again_and_again():
    async def caller():
        while now() < 2:
            await crowd.ask(READ)

    async def callers():
        await asyncio.gather(*(caller() for _ in range(2 * AT_MOST)))

    crowd = Crowd(quick, can_do=2000)
    crowd.run(callers())
    assert max(took for _, took, _ in crowd.ended) < 0.75


def test_calls_that_get_no_turn_say_that_nothing_was_sent(monkeypatch):
    async def burst():
        await asyncio.gather(*(crowd.ask(READ) for _ in range(AT_MOST + 60)))

    monkeypatch.setattr(turns, "MOST_WAITING", 50)
    crowd = Crowd(lambda *_: asyncio.sleep(60), timeout_s=1)
    crowd.run(burst())
    assert sum(took < 0.01 and error.code == "overloaded" for _, took, error in crowd.ended) == 10
    assert len(crowd.errors) == AT_MOST + 60


def test_calls_that_are_cancelled_give_their_turns_back():
    async def cancel():
        tasks = [asyncio.create_task(crowd.ask(READ)) for _ in range(2 * AT_MOST)]
        await asyncio.sleep(0.001)
        for task in tasks:
            task.cancel()
        await crowd.ask(READ)

    crowd = Crowd(quick)
    assert [answer for *_, answer in crowd.run(cancel()).ended] == [True]


def test_threads_of_the_blocking_client_take_turns_too(replicas, monkeypatch):
    monkeypatch.setitem(turns.AT_ONCE, "point", 2)
    client = Client.from_file(replicas.site.client_config()).only(replicas.site.replicas[0].api)
    out, seen, answers, all_asked = set(), Counter(), [], threading.Barrier(20)

    def send(server, call):
        out.add(me := object())
        seen[len(out)] += 1
        threading.Event().wait(0.005)
        out.remove(me)
        return Reply(200, b"true")

    def ask():
        all_asked.wait()
        answers.append(client.call(READ))

    monkeypatch.setattr(client, "_send", send)
    threads = [threading.Thread(target=ask) for _ in range(20)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert answers == [True] * 20 and max(seen) <= 2


CREATED = Reply(200, b'{"vm": "vm", "outcome": "created"}')
FULL = Reply(429, b'{"code": "queue-full", "message": "Full."}', retry_after="1")


def test_a_provision_whose_queue_is_full_asks_seldom_and_gives_up_before_its_caller_would():
    crowd = Crowd(lambda *_: asyncio.sleep(0.005, FULL))
    crowd.run(crowd.ask(PROVISION))
    assert [error.code for error in crowd.errors] == ["queue-full"]
    assert 5 <= len(crowd.sent) <= 8 and crowd.sent[-1][0] <= 15


def test_a_provision_that_one_replica_has_is_not_ended_by_others_that_shed_it():
    crowd = Crowd(lambda server, _: asyncio.sleep(*((19, CREATED) if server == SERVERS[0] else (0.005, FULL))))
    assert [answer.outcome for *_, answer in crowd.run(crowd.ask(PROVISION)).ended] == ["created"]


def test_a_flood_that_is_shed_is_no_outage_for_the_same_clients_other_provisions():
    other = replace(PROVISION, body=b"another subnet")

    async def serve(server, call):
        if server == SERVERS[0]:
            return Failure(ConnectionRefusedError(), sent=False)
        return await asyncio.sleep(0.005, CREATED if call is other else FULL)

    async def both():
        flood = asyncio.create_task(crowd.stream(PROVISION, 10, 14))
        await asyncio.sleep(12)
        await crowd.ask(other)
        await flood

    crowd = Crowd(serve)
    assert [took < 0.1 for _, took, answer in crowd.run(both()).ended if answer not in crowd.errors] == [True]
