# The console says what a recovery leaves

An independent tester (a model) followed a night with one dark host in the console alone, from 18 captures. It could always name the
current step, but it could not tell what was left. The last page said "One thing is left", and meant a backup. In truth a host was still held,
a second repair was due, 7 VMs were locked, and no address was free. The standby's page then said "Nobody is fenced".

The cause was the same for most of it: the page was drawn from the position in a list of steps. A step before the one that was due got a tick,
and a list with no step due was finished. Nothing asked what a step had achieved.

| What it said | What it says now |
| --- | --- |
| "One thing is left", and "Nothing to decide" beside a host that had come back too late | `Recovery.afterwards` lists the hosts, the locks, the withheld subnets and the commands |
| A tick for "Seal the subnets" and for "Fence the old controllers" | The titles name what the step always does, and the seal and the hold have their counts |
| "About 24 min" for a release that took 2 | "At most", until a lane has shown how long its watch takes |
| "0 subnets would close" beside a silent host | "Not known", since the figure was from before the silence |
| A "last spoke" that stood still for the whole release | A note every minute |

No stored format was to change, which decided the rest.

- **The counts come from the store's copy of `holds.json`,** which it keeps so that another machine can go on. A sentence in `recover`'s note
  would have been simpler, but the next note replaces it, and an interrupted command clears it. OpenStack's repair has no such file, and its verdict
  lists only the VMs that verification locked besides. So the console gives no count there, rather than one that is too low.
- **The seal has no mark of its own.** The release ends every seal, so the store then no longer knows whether there was one, and a dash would have turned into a tick.
- **Each sign of life is a line of the audit log,** as every note is. That is why there is one a minute and only in the release, and none while a question waits.

## A second reading

Another independent tester (a model) read 13 captures of a night with these changes. It was right at 11 and partly right at 2, where the first had been right at 7 of 18.
It still could not tell that the database was lost before `recover` began, whether a returned host's daemon was held, or that no VM could be made at the end. Those are not mended.
