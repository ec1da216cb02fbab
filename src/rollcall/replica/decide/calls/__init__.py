"""Which agents a roll call waits for, and which have lagged so long that they count as silent."""
