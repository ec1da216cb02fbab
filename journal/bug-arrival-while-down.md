# A VM that arrived while a cut-off host's agent was down stays `moving` once deleted

**Found by** an independent tester (a model), part: recent fixes.

**How it shows.** A VM migrates to a host whose agent is down. The agent starts, with its disk, and sees the VM. It sees it deleted before it reaches the store.
The VM reads `moving`, and the cloud is not `complete`, until `abandon`. Of 240 random histories with such arrivals, 11 ended so. Of 480 without them, none did.

**The promise.** 6. The host's last saved report lacked the VM, and its next tells of the deletion of a running one. So it came in between.

**Cause, by reading.** What an agent's first scan finds gets no arrival (`Departures._unlisted`, `Doorway.find`). The store would infer one from the new row, but that
has gone again, and `stays.take_untold` skips a VM that has a passage. So the stay is not `seen`, and ends no flight. It is what remains of
[an earlier bug](bug-arrival-then-deletion.md).

**Test.** `tests/outsider/test_arrival_while_down.py`. It passes if the agent runs throughout.

**Not fixed,** and no fix has been built. The agent cannot tell what the store last saved. The store could count the stay as seen if the host's saved
rows lack the VM. But they also lack it when a restarted agent repeats an old departure, and that false arrival would end another flight: a wrong `absent`.
The passage would have to say that this very process found the VM in its first scan, and the store would have to know that none of that process's reports was saved.
