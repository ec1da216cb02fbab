import asyncio
import threading

from rollcall.agent.threads import Threads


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
