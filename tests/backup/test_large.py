"""Large damaged files, read by the command under a limit on its memory."""

import subprocess
import sys

import pytest

from rollcall.cli.main import main

ROW = b"c035e3dc-9772-467a-8db7-6912a628dc8f,10.0.0.1,879dac32-2cb5-4b8c-82a2-3ab5f65df341,,false\n"
CAPPED = (
    "import resource; resource.setrlimit(resource.RLIMIT_AS, (2 << 30,) * 2); "
    "from rollcall.cli.main import main; main()"
)


@pytest.mark.parametrize(("filler", "cause"), [(ROW, "cut off"), (b"x" * len(ROW), "huge")], ids=["cut", "field"])
def test_a_damaged_file_of_180_mb_is_refused_within_2_gib(tmp_path, filler, cause):
    with pytest.raises(SystemExit):
        main(["init", str(tmp_path / "site")])
    table = tmp_path / "ips.csv"
    with table.open("wb") as file:
        file.writelines([b"subnet,ip,port,host,shared\n", *[filler * 20_000] * 100, filler[:50]])
    arguments = ["rebuild", "--backup", table, "--config", tmp_path / "site/clients/operate/client.toml"]
    done = subprocess.run([sys.executable, "-c", CAPPED, *arguments], capture_output=True, text=True)
    table.unlink()
    assert done.returncode == 2 and cause in done.stderr
