"""Which rows speak of the same address. It belongs to a network, whatever subnet id a row files it under."""
