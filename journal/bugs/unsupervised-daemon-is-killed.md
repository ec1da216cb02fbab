# The hand-back killed a daemon that nothing would start again

**Found by** a developer (a model), as a limit of [the hand-back](../handback.md). Fixed where the parent tells.

**How it showed.** The first host lost its daemons, and the hand-back stopped two minutes later.

**Fix.** The agent kills nothing if a held daemon's parent is a terminal's shell, or is systemd while no service has a main process for it.

**Still open.** Any other parent, such as a script, may or may not start it again. Refusing those would refuse every container engine and supervisor that we do not know.

**Cost.** Such a daemon must be started anew as a service, or be released with `--resume`.

**Tests.** tests/machines/test_legacy.py, with an expected failure for a script. systemd is a stand-in there.
