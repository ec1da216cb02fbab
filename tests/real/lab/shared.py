"""What is costly to make and alike in many labs is made once in a run, by the first lab that asks."""

import fcntl
import hashlib
import os
from pathlib import Path

from tests.real.lab.nodes import lab_folder


def made_once(inputs, make):
    """The folder that `make(folder)` filled, here or in another lab whose `inputs` read the same. Do not change it.

    `inputs` is all the text that the result depends on. The lab's own path in it is no difference.
    """
    key = hashlib.sha256(inputs.replace(str(lab_folder()), "").encode()).hexdigest()
    place = Path(os.environ.get("ROLLCALL_LAB_SHARED", lab_folder() / "shared"), key)
    place.mkdir(parents=True, exist_ok=True)
    with (place / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (place / "made").exists():
            unfinished = place / lab_folder().name
            unfinished.mkdir()
            make(unfinished)
            unfinished.rename(place / "made")
    return place / "made"
