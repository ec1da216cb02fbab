"""The checks that a map and its repair must pass. Each failure names a section, and a row that shows it."""
