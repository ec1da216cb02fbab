# How does a program learn what a repair doubts?

**Problem.** The report was prose, one sentence for each case. The oracle read it by over 40 patterns, each of which excused some fields whatever their values. Several failed seeds were only a missing pattern,
and "The rules of" excused a deleted rule that had come back.

| Option | Outcome |
| --- | --- |
| Derive entries from the SQL: each written column with its treatment | Rejected. What matters most is what is not written, and users know resources and not rows |
| Parse the prose in the product | Rejected. That moves the patterns |
| Each line of the report carries entries: kind, id, field, standing, value | Chosen. policy.py has the fields, the columns' standings, and the kinds that no machine shows |

We had planned four standings. A fifth, `lost`, was needed for a substitute such as a newer subnet's pools, which is neither safe nor seen.

A volume's attachments were first one field. The first seed had a volume with one attachment seen and one kept from the dump, so each is now a resource.

A `seen` entry excuses nothing in the oracle but a group's form. Otherwise a wrong inference would pass by being stated.

report.json is written with the repair, so the locks that `verify` adds are not in it.
