"""`rollcall handback`."""

import math
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollcall.cli import compare, control_plane, differences, handback_records
from rollcall.cli.backup import DefaultsFileOption
from rollcall.cli.common import (
    ConfigOption,
    ExactIdsOption,
    Exit,
    JsonOption,
    UncheckedOption,
    WhyOption,
    connect,
    print_json,
    print_problem,
    say,
)
from rollcall.cli.control_plane import OPENSTACK, ControlPlaneOption, NeutronOption
from rollcall.client import Client
from rollcall.client import handback as procedure
from rollcall.client.control_plane import LOOKS_AT_ONCE, ControlPlane, Liaison
from rollcall.client.stamps import IF_LOST_AGAIN, StampWatch
from rollcall.database.applied import require_applied
from rollcall.model import requests
from rollcall.model.errors import BadInput, Refused, RollcallError
from rollcall.model.handback import OTHER_DATABASE, HandBack, Terms

if TYPE_CHECKING:
    from rollcall.backup import Backup
    from rollcall.backup.verdict import Verdict

DEFAULT_OUT = Path("handback")
HOLDING_S = 60.0
_MOST_NAMED = 50
_ANSWERING = "reported", "covered"
_STANDING_BY = "No incident is open. Give each backup from now on to `rollcall standby`."


def handback(
    backup: Annotated[
        list[Path] | None,
        typer.Option(metavar="PATH", help="Of your reloaded database. Nothing is released unless it matches."),
    ] = None,
    repair: Annotated[
        Path | None,
        typer.Option(metavar="FOLDER", help="In place of --backup. What `verify` found open stays held."),
    ] = None,
    defaults_file: DefaultsFileOption = None,
    database: Annotated[
        str, typer.Option(metavar="WHERE", help="The one repaired through a map: its name, URL or SQLite file.")
    ] = "",
    accept: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Sign for these lines of the findings that `compare` writes.")
    ] = None,
    script: ControlPlaneOption = "",
    neutron: NeutronOption = "",
    out: Annotated[Path, typer.Option(metavar="FOLDER", help="For the export, changes and reports.")] = DEFAULT_OUT,
    watch: Annotated[
        float | None,
        typer.Option(
            min=0,
            max=requests.MAX_WATCH_S,
            metavar="SECONDS",
            help="Watch each batch for so long, and not by evidence.",
        ),
    ] = None,
    kept: Annotated[list[str] | None, typer.Option("--except", metavar="HOST", help="Leave its daemons held.")] = None,
    resume: Annotated[bool, typer.Option("--resume", help="Let the daemons go on, and do not kill them.")] = False,
    again: Annotated[bool, typer.Option("--again", help="Go on after a batch was held again.")] = False,
    stay: Annotated[bool, typer.Option("--stay", help="Do not return to standby yet.")] = False,
    cancel: Annotated[bool, typer.Option("--cancel", help="Give up, and reopen provisioning.")] = False,
    why: WhyOption = "",
    unchecked: UncheckedOption = False,
    exact_ids: ExactIdsOption = False,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Close provisioning, drain it and export. With --backup, also release the held daemons and return to standby.

    It goes in growing batches of hosts, and holds a batch again at its first harm. Safe to run again."""
    if (accept and not backup) or math.isnan(watch or 0):
        raise BadInput("give --accept only with --backup, and --watch a number")
    findings = out / differences.FILE
    accepted = differences.read_accepted(accept, findings) if accept else set()
    client, reloaded = connect(config), compare.read(backup, unchecked, exact_ids) if backup else None
    progress, releases, show = client.handback(), bool(backup or repair), _Lines()
    kind, place = progress.control_plane, (database, defaults_file)
    if cancel:
        _cancel(client, why, partial(control_plane.choose, script, kind, defaults_file, neutron, database))
        released = "`rollcall plan hold` holds" if progress.in_incident else "A standby cannot hold"
        return print_json(client.handback()) if json else say(f"Cancelled. {released} what was released.")
    has_work = _has_work(client, progress, releases, again)
    verdict = verdict_of(client, repair) if repair and (has_work or progress.stage == "releasing") else None
    if verdict and verdict.stamp and (has_work or verdict.is_openstacks):
        require_applied(verdict.stamp, database, defaults_file)
    stamps = StampWatch(procedure.stamps_of(client, progress) if progress.stage == "releasing" else [], *place)
    stamps.require()
    if verdict and (unverified := _still_held(client, verdict)):
        kept, stay = [*(kept or ()), *unverified], stay or any(unverified.values())
    if has_work and releases:
        kind = kind or OPENSTACK * bool(verdict.is_openstacks if verdict else reloaded and reloaded.is_a_dump)
    is_needed = progress.stage == "releasing" or (has_work and releases)
    plane = control_plane.choose(script, kind, defaults_file, neutron, database, verdict) if is_needed else None
    if has_work:
        was_open = progress.stage == "open"
        stands_by = was_open and not progress.in_incident
        if reloaded and was_open:  # A refusal must not have closed provisioning, or fenced every host anew.
            _gate(client, progress, reloaded, accepted, findings, json)
        progress = _close_and_export(client, out, why, show, repair, bool(repair and plane))
        matched_at = progress.index
        if repair:  # Again, now that nothing more can be granted.
            matched_at = verdict_of(client, repair).matched_at
        if reloaded and not stands_by:
            matched_at = _gate(client, progress, reloaded, accepted, findings, json, has_closed=was_open)
        if releases:
            despite = progress.stop.index if progress.stop else 0
            stamps.stamps = control_plane.stamp(plane) + ([verdict.stamp] if verdict and verdict.stamp else [])
            stamps.require()
            procedure.release(
                client,
                watch_s=requests.WATCH_S if watch is None else watch,
                resume=resume,
                kept=kept or (),
                stay=stay,
                despite=despite,
                why=why,
                compared_at=progress.index,
                matched_at=matched_at,
                control_plane=plane.kind if plane else "",
                by_evidence=bool(plane) and watch is None and not resume,  # A woken daemon has no first round.
                stamps=stamps.stamps,
            )
    elif progress.stage == "releasing" and progress.terms:
        _check_terms(
            progress.terms,
            Terms(
                kept=kept or [],
                resumes=resume,
                stays=stay,
                control_plane=script,
                watch_s=watch or 0,
                by_evidence=watch is None,
            ),
        )
        say("The release is under way already." + " This backup is not compared." * bool(backup), stderr=True)
    is_due = handback_records.are_due(out) and progress.in_incident
    records = partial(handback_records.write, client, out, repair) if is_due else lambda: None
    if not is_needed and (plane := control_plane.unfinished(client, progress, defaults_file, neutron)):
        stamps.stamps = procedure.stamps_of(client, progress)
    with control_plane.attending_its_start(plane, client, stamps, out) as finish:
        progress = _follow(client, plane, stamps, show, records)
        if progress.stage == "released" or not progress.in_incident:
            finish()
    if progress.stop:
        progress = procedure.wait(client, lambda each: bool(each.to_hold) or not each.unheld, HOLDING_S)
    if json:
        print_json(progress)
    return _conclude(progress, releases, stderr=json)


def _cancel(client: Client, why: str, choose: Callable[[], ControlPlane | None]) -> None:
    """Puts the hosts back first, since only the release says which control plane has them."""
    try:
        if plane := choose():
            plane.open_all([each.host for each in client.hosts()])
    except RollcallError as error:
        client.decide(requests.Reopen(), why)
        message = f"The hand-back is cancelled, but the scheduler may still leave out its hosts: {error.message}"
        next_step = f"Run this again with --control-plane SCRIPT, or --control-plane {OPENSTACK}."
        raise RollcallError(message, code="hosts-not-opened", next_step=next_step) from error
    if not plane or client.handback().stage != "open":  # It may have been only the hosts that were left to do.
        client.decide(requests.Reopen(), why)


def _follow(
    client: Client,
    plane: ControlPlane | None,
    stamps: StampWatch,
    show: procedure.OnProgress,
    records: Callable[[], None],
) -> HandBack:
    """Waits for the release's end, and meanwhile speaks for the control plane and writes the records."""
    with ThreadPoolExecutor(LOOKS_AT_ONCE + 2) as pool:
        written = pool.submit(records)
        tell = partial(say, stderr=True)
        liaison = plane and Liaison(client, plane, pool, tell, stamps.require)

        def attend(progress: HandBack) -> None:
            show(progress)
            # The return to standby, which ends what they are made from, waits for the last hosts to be put back.
            if written.done() or (progress.released and not progress.batch):
                written.result()
            stamps.attend(client, progress, pool, tell)
            if liaison and progress.duties:
                liaison.serve(progress.duties)

        progress = procedure.wait(client, lambda each: each.stage != "releasing", math.inf, attend)
        written.result()
        return progress


def _has_work(client: Client, progress: HandBack, releases: bool, again: bool) -> bool:
    if progress.stage == "open" and not progress.in_incident:
        hosts = client.hosts() if releases and progress.left else ()
        return any(each.host in progress.left and each.status in _ANSWERING for each in hosts)
    return again and releases if progress.stop else progress.stage != "releasing"


def _check_terms(signed: Terms, asked: Terms) -> None:
    is_that_watch = (signed.watch_s, signed.by_evidence) == (asked.watch_s, False)
    unmet = [f"--except {host}" for host in asked.kept if host not in signed.kept]
    unmet += ["--resume"] * (asked.resumes > signed.resumes) + ["--stay"] * (asked.stays > signed.stays)
    unmet += [f"--watch {asked.watch_s:g}"] * (not (asked.by_evidence or is_that_watch))
    unmet += [f"--control-plane {asked.control_plane}"] * bool(asked.control_plane and not signed.control_plane)
    if unmet:
        raise Refused(
            "A release is under way that was signed without these options. It goes on as it was signed.",
            code="handing-back",
            evidence=unmet[:_MOST_NAMED],
            next_step="Stop it with `rollcall handback --cancel`, hold what it has released, and run this again.",
        )


def _close_and_export(
    client: Client, out: Path, why: str, show: procedure.OnProgress, repair: Path | None, may_wait: bool
) -> HandBack:
    """Once more if a silent host has come back meanwhile, and may have finished a VM.

    If the records `may_wait`, they do: at Larkspur's size they would delay the control plane's start by a minute."""
    while (progress := procedure.close(client, why, show=show)).in_incident and progress.stage == "closed":
        if may_wait and not progress.unsettled:
            handback_records.put_off(out)
            break
        handback_records.write(client, out, repair)
        if client.handback().unsettled == progress.unsettled:
            break
    return progress


def verdict_of(client: Client, repair: Path) -> "Verdict":
    """Returns the repair's verdict, and refuses one that is of another incident or that the store has outdated."""
    from rollcall.backup.verdict import read_verdict, require_current
    from rollcall.client.rebuild import operator_key

    verdict = read_verdict(repair, operator_key(client.config).public_key())
    if verdict.generation != client.status(allow_stale=False).generation:
        next_step = "Give the repair of this incident, or a --backup."
        raise Refused(f"{repair} was verified in another generation", code="not-verified", next_step=next_step)
    require_current(repair, verdict.index, client.handback().acted)
    return verdict


def _still_held(client: Client, verdict: "Verdict") -> dict[str, bool]:
    """Returns the hosts whose daemons would change something that is neither mended nor signed for.

    Each comes with whether it has answered since before the repair. The incident stays open only for those, since
    any other needs a second repair."""
    if not (held := verdict.held):
        return {}
    late = {host for host, index in client.recovery().returned.items() if index > verdict.matched_at}
    listed = (each for each in client.hosts() if each.host in held)
    hosts = {each.host: each.status in _ANSWERING and each.host not in late for each in listed}
    for host in sorted(hosts)[:_MOST_NAMED]:
        until = "you repair again or use `rollcall verify --accept`" if hosts[host] else "a second repair"
        say(f"{host} stays held until {until}: {held[host][0]}", stderr=True)
    return dict(sorted(hosts.items()))


def _gate(
    client: Client,
    progress: HandBack,
    reloaded: "Backup",
    accepted: set[str],
    findings: Path,
    json: bool,
    has_closed: bool = False,
) -> int:
    """Refuses a database with a finding that the operator has not signed for. Returns the log position compared."""
    from rollcall.replica.queries import comparison

    found = comparison.compare(compare.copy_of_the_ledger(client), reloaded.blocks)
    if not (unsigned := differences.unsigned(found.differences, accepted)):
        return found.index
    if not json:
        compare.show(unsigned, _MOST_NAMED)
    if not progress.in_incident and progress.stage == "closed":  # It came from standby only for this.
        client.decide(requests.Reopen(), "the database does not match")
    differences.write(found.differences, findings)
    done = "Provisioning is now closed, but nothing was released." if has_closed else "Nothing was released."
    raise (RollcallError if has_closed else Refused)(
        f"{len(unsigned):,} things are not shown to be as the database has them. {done}",
        code="database-differs",
        next_step=f"Mend the database. Or copy the lines that you accept from {findings} to a file, and add --accept.",
    )


class _Lines:
    """Says each thing once."""

    def __init__(self) -> None:
        self._last = ""

    def __call__(self, progress: HandBack) -> None:
        line = "Provisioning is closed, and is draining." if progress.stage == "draining" else self._last
        if progress.batch and not progress.stop:
            left_s = progress.watch_left_s
            doing = "Releasing" if left_s is None else f"Watching, for under {int(left_s // 60) + 1} min more,"
            line = f"{doing} a batch of {len(progress.batch):,}, from {progress.batch[0]}."
            if "" not in progress.lanes:
                line = f"Watching batches: {', '.join(f'{lane} {n:,}' for lane, n in sorted(progress.lanes.items()))}."
            line += f" Passed: {progress.released:,}. To come: {progress.waiting:,}."
        if stop := progress.stopping:
            line = f"A batch is held again: {stop.why}. {stop.evidence[0]}. The other roles' batches end their watch."
        if line != self._last:
            say(line, stderr=True)
        self._last = line


def _conclude(progress: HandBack, releases: bool, *, stderr: bool) -> None:
    if stop := progress.stop:
        evidence = [*stop.evidence, *(f"{host} is NOT known to be held." for host in progress.unheld[:_MOST_NAMED])]
        held = (
            f"Hosts that may run unwatched: {len(progress.unheld):,}" if progress.unheld else "Its batch is held again"
        )
        next_step = IF_LOST_AGAIN if stop.why == OTHER_DATABASE else "Mend the cause, then run this with --again."
        if progress.to_hold:
            commands = ", then ".join(f"`{each}`" for each in progress.to_hold)
            next_step = f"Only you can hold them. Run {commands}, and approve and apply the plan. {next_step}"
        elif progress.unheld:
            next_step = f"The store goes on trying to hold them. {next_step}"
        print_problem("stopped", f"The hand-back has stopped: {stop.why}. {held}.", evidence, next_step)
        raise typer.Exit(Exit.FAILED)
    lines = [f"VM {vm} may or may not have been made. See `rollcall queue`." for vm in progress.unsettled]
    lines += [f"{each}. See `rollcall queue`." for each in progress.uncertain]
    if progress.stage == "open":
        lines.append("The hand-back was cancelled." if progress.in_incident else _STANDING_BY)
    elif progress.stage == "released":
        lines.append("The daemons are released. The incident stays open, for --stay or for a host that `verify` holds.")
        lines.append("Once neither applies, run this again to return to standby.")
    else:
        lines.append("Provisioning is closed and has drained. The store has no record of releasing a daemon.")
        lines.append("Next: reload your database and back it up, then `rollcall handback --backup BACKUP`.")
    lines += [f"Left for later: {host}, as {why}." for host, why in progress.left.items()]
    if progress.left:
        lines.append(
            "Their agents hold their daemons once they reach the store. Until then, keep those from your control plane."
        )
        lines.append("Once `rollcall queue` says that they answer, a second repair releases them: see docs/recover.md.")
        lines.append("With tables, mend your database instead, and run `rollcall handback --backup BACKUP`.")
    for line in lines:
        say(line, stderr=stderr)
    if releases and progress.in_incident and progress.stage != "released":  # Someone has cancelled it.
        raise typer.Exit(Exit.FAILED)
