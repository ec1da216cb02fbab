"""A restarted agent says that it runs where it ran before, and a copy of it does not."""

import shutil

from rollcall.agent.place import hardware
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


def test_hardware_is_the_board_and_a_real_card(tmp_path):
    def machine(name, board="", **cards):
        for card, (mac, assigned) in cards.items():
            (folder := tmp_path / name / "net" / card).mkdir(parents=True)
            (folder / "address").write_text(mac)
            (folder / "addr_assign_type").write_text(f"{assigned}\n")
            if card.startswith("eth"):
                (folder / "device").mkdir()
        if board:
            (folder := tmp_path / name / "dmi/id").mkdir(parents=True)
            (folder / "product_uuid").write_text(board)
        return hardware(tmp_path / name)

    first = machine("first", "uuid", eth0=("0a", 0))
    assert machine("with-guests", "uuid", eth5=("0a", 0), eth6=("02", 1), tap0=("01", 0)) == first
    assert len({first, machine("like-board", "uuid", eth0=("0b", 0)), machine("no-root", eth0=("0a", 0)), ""}) == 4
    assert machine("container", veth0=("0a", 3)) == ""
