import asyncio
import threading

from rollcall.agent.threads import Savers, Threads


def call(threads, work):
    loop = asyncio.get_running_loop()
    done = loop.create_future()
    threads.run(loop, work, done.set_result)
    return done


def test_one_thread_serves_call_after_call_and_a_hung_one_holds_up_no_other():
    async def script():
        threads, answers = Threads(), threading.Event()
        threads.keep_spare()
        first = await call(threads, threading.current_thread)
        assert await call(threads, threading.current_thread) is first
        hung = call(threads, answers.wait)
        second = await call(threads, threading.current_thread)
        assert second is not first and not hung.done()
        assert isinstance(await call(threads, lambda: 1 / 0), ZeroDivisionError)
        threads.drop_spare()
        answers.set()
        await hung
        return first, second

    for thread in asyncio.run(script()):
        thread.join(10)
        assert not thread.is_alive()


def test_savers_take_any_number_of_calls_in_turn_on_the_same_few_threads():
    async def script():
        savers, both = Savers(2), threading.Barrier(2, timeout=10)

        def save():
            both.wait()
            return threading.current_thread()

        assert isinstance(await call(savers, lambda: 1 / 0), ZeroDivisionError)
        return await asyncio.gather(*(call(savers, save) for _ in range(100)))

    used = set(asyncio.run(script()))
    assert len(used) == 2 and all(isinstance(thread, threading.Thread) for thread in used)
