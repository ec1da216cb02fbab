"""The evidence that machines would give if they ran just what a dump says."""

from rollcall.maps.cloud import Evidence, Holder, Reading, Row


def as_it_reads(reading: Reading, earlier: Reading | None = None) -> Evidence:
    """Returns the evidence. What only an `earlier` dump has seems to run on, unless it was merely detached."""
    evidence = Evidence()
    for each in filter(None, (earlier, reading)):
        for table, rows in each.rows.items():
            evidence.rows[table] |= {id: _shown(row) for id, row in rows.items()}
        state = "live" if each is reading else "reserved"
        evidence.ips |= {key: tuple(Holder(h.port, h.shared, state) for h in held) for key, held in each.ips.items()}
    for key, row in earlier.attachments.items() if earlier else ():
        evidence.attachments[key] = row.but(state="absent" if row["vm"] in reading.rows["vms"] else "reserved")
    evidence.attachments |= {key: _shown(row) for key, row in reading.attachments.items()}
    return evidence


def _shown(row: Row) -> Row:
    standing = {"state": "unknown", "reason": "unreachable"} if row["locked"] == "true" else {"state": "live"}
    return row.but(source="agent:imagined", proof="sealed", locked="", pooled="", **standing)
