# A VM that arrived while a cut-off host's agent was down stays `moving` once deleted

**Found by** an independent tester (a model), part: recent fixes.

**How it shows.** A VM migrates to a host whose agent is down. The agent starts, with its disk, and sees the VM. It sees it deleted before it reaches the store.
The VM reads `moving`, and the cloud is not `complete`, until `abandon`. Of 240 random histories with such arrivals, 11 ended so. Of 480 without them, none did.

**The promise.** 6. The host's last saved report lacked the VM, and its next tells of the deletion of a running one. So it came in between.

**Cause.** What an agent's first scan finds gets no arrival (`Departures._unlisted`, `Doorway.find`). The store would infer one from the new row, but that
has gone again, and `stays.take_untold` skips a VM that has a passage. So the stay is not `seen`, and ends no flight. It is what remains of
[an earlier bug](arrival-then-deletion.md).

**Fix.** The agent marks each passage of a VM that its first scan showed, until that VM leaves (`Passage.found`), and keeps the mark in `departures`.
If such a passage is news and the host's saved rows lack the VM, or have only its leftover definition, the store notes an arrival first
(`stays._infer_arrival`). It would have inferred the same from the rows, had one report been saved in between. A host's first report, and one that
displaces a machine, show no arrival. Older logs have no mark, so they mean what they meant.

That left 1 of 720 random histories: the VM had migrated away, unsaved, and came back while the agent was down. The saved rows then have it throughout.
The restarted agent has that departure in `departures` and sees the VM run, so it tells the arrival itself (`departures._returns`).

**Rejected.** Inferring it from the saved rows alone. They also lack the VM when a script repeats an old departure, and that false arrival would end
another flight: a wrong `absent`. The mark is set only for a VM that a scan has really shown.

**Test.** tests/outsider/test_arrival_while_down.py: with one restart, with two, and with a return; and that neither a twin nor a repeated deletion ends the flight.

**Cost.** One more field in a passage, and in a change in `departures`. A departure with a migration id still needs the machine to list the arrival with that id.
