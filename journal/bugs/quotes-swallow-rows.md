# Quotes in two names swallowed the rows between them

**Found by** an independent tester (a model): `clients/quotes_in_names_swallow_rows`. Fixed.

**How it showed.** Six of seven VMs were lost from an unquoted vms.tsv.

**Cause.** Quotes count in every file, but databases write tabs with no quoting.

**Fix.** In a file with tabs or bars, a cell is refused if it has as many delimiters for each line break as a row has.

**Tests.** tests/backup/test_limits_are_kept.py.

**Cost.** A rightly quoted cell of that shape is refused too. With commas or semicolons, quotes are always believed.
