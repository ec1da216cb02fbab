"""A restarted agent says that it runs where it ran before, and a copy of it does not."""

import shutil

from rollcall.model.protocol.gateway import Opened
from tests.agent.fakes import Machine
from tests.agent.test_drivers import play, until

__all__ = ["play"]


def test_a_copy_of_an_agents_folder_is_another_place(play):
    async def script(site):
        async def place():
            known = len(site.store.logged(Opened))
            agent = site.start_agent(Machine())
            await until(lambda: len(site.store.logged(Opened)) > known)
            agent.kill()
            return site.store.logged(Opened)[-1].hello.place

        first = await place()
        assert await place() == first
        folder = site.credentials("agent", "hv")
        shutil.copytree(folder.rename(site.folder / "original"), folder)
        assert await place() != first

    play(script)
