"""Puts the repaired databases in place, so that no service ever finds the dump's rows or half a repair."""

from collections.abc import Callable, Collection
from pathlib import Path

from rollcall.database.mysql import aside
from rollcall.database.mysql.client import Server
from rollcall.database.mysql.parts import NOT_FOR_ASIDE
from rollcall.database.mysql.restoring import Restored
from rollcall.model.errors import BadInput
from rollcall.openstack.repair.safeguards import IS_VERIFIED
from rollcall.openstack.repair.steps import SCRIPT, TITLE, VERIFIED
from rollcall.openstack.verify.side_by_side import SideBySide
from rollcall.openstack.verify.steps import read_script


def repair_ahead(
    dumps: list[Path], repair: Path, server: Server, only: Collection[str], load: Callable[[], Restored]
) -> Restored:
    """Applies a script that is still being verified to what `load` loads aside. Only its verified form moves that."""
    if not (script := read_script(path := repair / SCRIPT)).startswith(f"-- {TITLE}"):
        raise BadInput(f"{path} is no repair of OpenStack")
    cut = SideBySide(IS_VERIFIED + script, str(path), aside.PREFIX, aside.changed_ahead(server))
    if cut.begun:
        return Restored(list(aside.databases_aside(server)), [])
    if not cut.databases <= set((loaded := load()).databases):
        raise BadInput(f"{path} also changes a database that is not aside", next_step="Wait until it is verified.")
    aside.change_ahead(dumps, server, only, cut)
    return loaded


def restore_repaired(
    dumps: list[Path], repair: Path, server: Server, only: Collection[str], load: Callable[[bool], Restored]
) -> Restored:
    """`load` loads the dumps, aside or in place. The repair is applied aside, and the rename commits it.

    If not all of its databases can be aside, it is applied in place, as one transaction."""
    if not (path := repair / VERIFIED).exists():
        raise BadInput(f"{repair} has no {VERIFIED}", next_step="Run `rollcall verify` on it first.")
    if not (script := read_script(path)).startswith(f"-- {TITLE}, verified."):
        raise BadInput(f"{path} is no verified repair of OpenStack")
    cut = SideBySide(script, str(path), aside.PREFIX, ahead := aside.changed_ahead(server))
    try:
        loaded = None if aside.databases_aside(server) and ahead == cut.begun else load(True)
    except BadInput as error:
        if error.code != NOT_FOR_ASIDE:
            raise
        loaded = load(False)
    is_aside = cut.databases <= aside.databases_aside(server).keys()
    moved = aside.move_into_place(dumps, server, only, cut if is_aside else None, cut.begun)
    if not is_aside:
        server.execute([script], str(path))
    restored = loaded or moved
    assert restored
    return restored
