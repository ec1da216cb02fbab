PYTHON ?= python3
BIN := .venv/bin
# nproc knows which cores we may use; pytest's `auto` counts all that the machine has.
WORKERS ?= $(shell nproc)
# `simulated` or `not simulated`; by default both.
ONLY ?=

# Tests start thousands of processes, and each would compile the source again.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: drill drill-panel test lint test-real test-releases test-harms test-nautobot test-benchmarks test-playbook

drill: .venv/installed
	$(BIN)/rollcall drill --out out/drill

drill-panel: .venv/installed
	$(BIN)/python -m examples.panel.drill out/panel

test: .venv/installed-dev
	PYTHONHASHSEED=1 $(BIN)/pytest -n $(WORKERS) --maxprocesses 16 --dist worksteal -ra --durations 30 -m "$(ONLY)"

lint: .venv/installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

test-real: .venv/installed-dev
	tests/real/run.sh

test-releases: .venv/installed-dev
	bash -c 'tests/real/run.sh --clouds "$$(echo {zed,2025.1,2026.2}-{ovs,ovn}-cells)" tests/real/cloud/test_any_release.py'

test-harms: .venv/installed-dev
	tests/real/run.sh tests/real/cloud/planted_harms.py tests/real/cloud/revocations.py

test-benchmarks: .venv/installed-dev
	tests/real/install.sh
	ROLLCALL_ALL_BENCHMARKS=1 $(BIN)/pytest -v --durations 0 tests/benchmarks

# It needs ansible-core and prometheus installed.
test-playbook: .venv/installed-dev
	rm -rf out/wheels && $(BIN)/pip wheel --quiet --wheel-dir out/wheels '.[postgres,mysql]'
	ROLLCALL_WHEELS=$(CURDIR)/out/wheels tests/real/run.sh tests/real/deploy/test_playbook.py

# It needs PostgreSQL and Redis installed. The first run takes ten minutes more, for Nautobot's migrations.
test-nautobot: .venv/installed-dev
	test -e out/nautobot/bin/nautobot-server || { $(PYTHON) -m venv out/nautobot && out/nautobot/bin/pip install --quiet nautobot==3.3.0; }
	NAUTOBOT_VENV=out/nautobot $(BIN)/pytest tests/nautobot

.venv/installed: pyproject.toml hatch_build.py $(shell find src -name '*.c')
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --editable .
	touch $@

.venv/installed-dev: .venv/installed
	$(BIN)/pip install --quiet --editable '.[dev,postgres,mysql]'
	touch $@
