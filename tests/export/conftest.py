import os
import pwd
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest


@pytest.fixture(scope="session")
def postgres_bin():
    found = [*Path("/usr/lib/postgresql").glob("*/bin/initdb"), *filter(None, [shutil.which("initdb")])]
    if not found:
        pytest.skip("no PostgreSQL server is installed")
    return Path(found[-1]).resolve().parent


@pytest.fixture(scope="session")
def postgres_url(postgres_bin):
    """A real server, on a socket in a private folder."""
    with tempfile.TemporaryDirectory() as home:
        user = {}
        if os.geteuid() == 0:  # PostgreSQL will not run as root.
            nobody = pwd.getpwnam("nobody")
            os.chown(home, nobody.pw_uid, nobody.pw_gid)
            user = {"user": nobody.pw_uid, "group": nobody.pw_gid, "extra_groups": []}

        def run(program, *arguments):
            command = [postgres_bin / program, "-D", f"{home}/data", *arguments]
            subprocess.run(command, check=True, cwd=home, stdout=subprocess.DEVNULL, **user)

        run("initdb", "--no-sync", "--auth=trust", "--username=test", "--encoding=UTF8", "--locale=C")
        run("pg_ctl", "start", "-l", f"{home}/log", "-o", f"-k {home} -c listen_addresses='' -c fsync=off")
        try:
            yield f"postgresql://test@/postgres?host={home}"
        finally:
            run("pg_ctl", "stop", "-m", "immediate")
