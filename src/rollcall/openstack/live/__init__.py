"""OpenStack as it runs during a hand-back, read and steered through its databases."""
