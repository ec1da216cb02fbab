# Spaces around ids, and exports with no manifest

## The problem

An independent tester (a model) put a space after a volume's id in attachments.csv. 0.4.0 printed a note, kept the id as written, and
gave the real volume to another VM. The same slip in a roster made a second host, which never answered and so closed every subnet. There the
note was lost as well. A known issue was of the same kind: an export's table that is cut at the end of a line passed for whole.

In both, the reader could not know what was meant, and chose the reading that holds less back.

## Spaces

Ids are opaque text, so `web ` may be a true id. No machine that we have met makes one, but an estate may.

| Option | Result |
| --- | --- |
| Keep the id, with a note (0.4.0) | The volume is given out. A note decides nothing |
| Keep it if it is quoted | Spreadsheets quote every text cell on request, so quotes show no intent |
| Keep it if the table that defines it spells it so | A `CHAR(36)` column pads every table alike, and a roster has nothing to compare with |
| Refuse | Safe, but the operator edits up to two million rows at night to say what is nearly always obvious |
| **Drop the spaces, and count them in a note** | The clean file's result. `--exact-ids` is for the cloud whose ids have them |

An export beside its manifest is taken as written, since its ids are the machines' own. The drill gives `--exact-ids` only if the
estate's machines have such an id, as their operator would. Names and other free text are never changed. `project` and `mac` count as
ids, because grants and joins compare them.

The check costs one pass over the bytes of each column of ids, and trims only a column that has a byte outside printable ASCII.

We then wrote seven tables and a roster again in 45 to 67 ways each, as people and programs save them. One more silent misread showed:
colour codes around an id, which `grep --color=always` leaves. They are dropped too. One ordinary form stays refused, a count such as
`6.4E+01`: a spreadsheet rounds what it writes that way.

## Manifests

| Option | Result |
| --- | --- |
| An end mark in each table | Breaks other readers of the CSV, and exports that exist have none |
| Refuse a folder with no manifest, but take single files (0.4.0) | Its advice was to name each file, which led straight into the hole |
| **Refuse any table with an export's columns that no manifest counts** | `--unchecked` is the operator's word that it is whole. It does not overrule a count that is there |

A SQL export's `manifest` table got a column for each table's count, not a row for each, so queries that expect its one row still work. Saved as
manifest.csv, it must end in a line break, or a cut in its last number would ask for too few rows. The count is now looked up by the table
that a file is read as. By the file's name, a roster called roster.csv was compared with nothing.

`enroll` takes such a roster with no manifest: a host that gets no certificate is silent, which is safe.

## Cost in availability

None for a whole export or a file that a person made. An export whose manifest is lost, or a SQL export of 0.4.0, needs one more option.
