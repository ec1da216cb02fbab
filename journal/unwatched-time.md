# What does a scan vouch for, and when is a change a repeat?

## Problem

Independent testers (models) hid a VM's visit behind a long action, and behind a pause within a scan. They also showed that the guess at a script's repeats failed both ways.

## Unwatched time

| Option | Why, or why not |
| --- | --- |
| Unsure after every action | Each create would close volumes for 300 s |
| Scan during an action | Scripts were never run side by side, and a half-made VM would look like a visit. Not built |
| A fixed limit between two scans | A host whose scans are always slow would never be sure |
| **The host's usual stretch, plus slack** | Chosen. The usual scan is the median of the last nine |

A shorter visit counts as part of the flight, as one between two polls always has. A journal that covers the stretch keeps the host sure.
A long action does not set `lost_events`, which would cost a new session and bear on the action's outcome.

## Repeats

| Option | Why, or why not |
| --- | --- |
| Ask scripts for an id | Those that follow 0.5.0's manual have none |
| Go by `age_s` alone | It is optional, and only a lower bound |
| **Count entries of the same text, and use ages where they prove something** | Chosen |

An entry is surely old if its age puts it before the last run, or if `journal_s` says that the old one must still be listed. It is surely new if there is one more than before,
or if it has aged less than the clock. Any other frees nothing and is no step of the history, unless the tables show its VM leaving. It lengthens the hold for two runs,
and its journal covers no unwatched time.

The old repeats had covered for a journal that is one run ahead of the tables. Such an entry is now told once more, when the tables catch up.

tests/machines/test_unwatched.py crosses four kinds of stretch with six kinds of script. The simulator has no scripts, so it tests neither rule.
