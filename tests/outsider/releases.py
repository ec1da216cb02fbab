"""The releases, as the repository's history has them."""

import subprocess
import sys
from pathlib import Path

COMMITS = {
    "0.1.0": "ca76219",
    "0.2.0": "a77cfeb",
    "0.3.0": "911c35d",
    "0.4.0": "a0bdc81",
    "0.5.0": "0a492a1",
    "0.6.0": "c22241d1",
}
LAST = list(COMMITS)[-1]


def build(release, folder):
    """Returns its `src` folder, ready to run."""
    folder.mkdir(exist_ok=True)
    git = ["git", "-C", Path(__file__).parents[2], "archive", COMMITS[release]]
    subprocess.run(["tar", "x", "-C", folder], input=subprocess.check_output(git), check=True)
    if (folder / "hatch_build.py").exists():
        subprocess.run([sys.executable, folder / "hatch_build.py"], check=True)
    return folder / "src"
