# The console shows a silent host's VMs as `live`, and says "up to date"

**Found by** an independent tester (a model), part: the operator's tools and the clients.

**How it shows.** A list of VMs is open while host a is silent. Between two polls, as when the tab is in the background, host b falls silent and a returns.
The page goes on showing the VMs of b as `live`, and its footer says "up to date". It stays so until something else changes.

**The promise.** 4, and docs/console.md: "A visible tab checks for changes every 2 s".

**Cause.** `versionOf` in `console/static/store.js` has only the counts of hosts and scopes, and `changed_index`, which neither a silence nor a return
with the same rows moves. `isDue` knows that "two hosts can swap states", but reads again by age only what is cheap. By the code, the queue, the
changes and a search go stale too.

**Fix.** The version includes the number of the last roll call. A swap needs a host to return, and every return brings a call.

**Cost.** An open page is read again after each call of everyone, still within a tenth of the store's time.

**Test.** `tests/outsider/test_console_keeps_a_silent_host_live.py`.
