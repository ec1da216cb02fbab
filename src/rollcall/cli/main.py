"""The entry point. It imports only the module of the command being run, which keeps start-up quick."""

import os
import resource
import sys
from collections import Counter
from collections.abc import Iterable
from importlib import import_module
from typing import Any

import typer
from typer.core import TyperCommand, TyperOption

from rollcall import __version__
from rollcall.cli.common import Exit, exit_code, print_json, print_problem
from rollcall.common import unwind
from rollcall.model.errors import BadInput, RollcallError

# Help section -> command -> "MODULE.NAME" under rollcall.cli, of a function or of a typer app with subcommands.
COMMANDS = {
    "Set up and run": {
        "init": "setup.init",
        "enroll": "enroll.app",
        "server": "setup.server",
        "replicas": "replicas.app",
        "snapshot": "snapshot.app",
        "gateway": "setup.gateway",
        "agent": "setup.agent",
        "override": "setup.override",
    },
    "Stand by": {"standby": "standby.standby", "readiness": "readiness.readiness", "drift": "drift.app"},
    "Rebuild": {
        "recover": "recover.command.recover",
        "neutron-gate": "neutron_gate.neutron_gate",
        "doctor": "doctor.doctor",
        "backup": "backup.app",
        "map": "maps.app",
        "rebuild": "rebuild.rebuild",
        "call": "rebuild.call",
        "provision": "provision.provision",
        "request-id": "provision.request_id",
        "reserve": "reservations.reserve",
        "reservation": "reservations.app",
        "export": "export.export",
        "verify": "verify.verify",
        "report": "report.report",
    },
    "Hand back": {"compare": "compare.compare", "handback": "handback.handback"},
    "Look": {
        "status": "overview.status",
        "hosts": "overview.hosts",
        "scopes": "overview.scopes",
        "queue": "overview.queue",
        "audit": "overview.audit",
        "get": "resources.get",
        "explain": "resources.explain",
        "list": "resources.list_resources",
        "search": "resources.search",
        "diff": "resources.diff",
        "changes": "changes.changes",
        "console": "console.console",
    },
    "Decide": {
        name: f"decisions.{name}"
        for name in (
            "attest",
            "readmit",
            "retire",
            "roster",
            "seal",
            "release",
            "subnet",
            "epoch",
            "revoke",
            "abandon",
            "match",
        )
    }
    | {"assign": "team.assign", "volume": "volumes.app"},
    "Change what is live": {
        "resolve": "plans.resolve",
        "plan": "plans.app",
        "approve": "approvals.approve",
        "apply": "approvals.apply",
    },
    "Rehearse": {"drill": "drill.drill", "fleet": "drill.fleet"},
}
_WITH_SCRATCH_FILES = (
    "backup",
    "compare",
    "doctor",
    "export",
    "handback",
    "map",
    "neutron-gate",
    "readiness",
    "rebuild",
    "recover",
    "report",
    "snapshot",
    "standby",
    "verify",
)
_PLACES = {name: (section, place) for section, commands in COMMANDS.items() for name, place in commands.items()}


def _print_version(wanted: bool) -> None:
    if wanted:
        typer.echo(f"rollcall {__version__}")
        raise typer.Exit


def _root(
    version: bool = typer.Option(False, "--version", callback=_print_version, is_eager=True, help="Show the version."),
) -> None:
    """Rebuild a private cloud's lost management database from what is still running."""


class _Command(TyperCommand):
    """The parser would keep an option's last value, and drop the others without a word."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        _, _, given = self.make_parser(ctx).parse_args(list(args))
        for option, times in Counter(given).items():
            if times > 1 and isinstance(option, TyperOption) and not (option.multiple or option.is_flag):
                raise BadInput(f"{option.opts[0]} was given {times} times, but takes one value.")
        return super().parse_args(ctx, args)


def _refuse_repeated_options(app: typer.Typer) -> None:
    for command in app.registered_commands:
        command.cls = _Command
    for group in app.registered_groups:
        if group.typer_instance:
            _refuse_repeated_options(group.typer_instance)


def build(names: Iterable[str] = _PLACES) -> typer.Typer:
    app = typer.Typer(no_args_is_help=True, pretty_exceptions_enable=False, callback=_root, rich_markup_mode="markdown")
    for name in names:
        section, place = _PLACES[name]
        module, attribute = place.rsplit(".", 1)
        command = getattr(import_module(f"rollcall.cli.{module}"), attribute)
        if isinstance(command, typer.Typer):
            app.add_typer(command, name=name, rich_help_panel=section, no_args_is_help=True)
        else:
            app.command(name, rich_help_panel=section)(command)
    _refuse_repeated_options(app)
    return app


def main(arguments: list[str] | None = None) -> None:
    arguments = sys.argv[1:] if arguments is None else arguments
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # numpy would start a thread for each core, and we use none.
    if resource.getrlimit(resource.RLIMIT_AS)[0] != resource.RLIM_INFINITY:  # Arrow's own allocator reserves 1 GiB.
        os.environ.setdefault("ARROW_DEFAULT_MEMORY_POOL", "system")
    unwind.repeat_dropped_signals()
    if arguments and arguments[0] in _WITH_SCRATCH_FILES:
        unwind.on_termination()
    try:
        build(arguments[:1] if arguments and arguments[0] in _PLACES else _PLACES)(arguments, prog_name="rollcall")
    except RollcallError as error:
        _fail(error, as_json="--json" in arguments)
    except OSError as error:
        _fail(RollcallError(str(error), code="os-error"), as_json="--json" in arguments)
    except MemoryError:
        problem = RollcallError("out of memory", next_step="Run it again where it has more, or raise `ulimit -v`.")
        _fail(problem, as_json="--json" in arguments)
    except KeyboardInterrupt:
        sys.exit(Exit.INTERRUPTED)
    finally:
        unwind.no_longer()


def _fail(error: RollcallError, as_json: bool) -> None:
    problem = {"code": error.code, "message": error.message, "evidence": error.evidence, "next_step": error.next_step}
    print_problem(error.code, error.message, error.evidence, error.next_step)
    if as_json:
        print_json(problem)
    sys.exit(exit_code(error))
