"""What an agent needs from its machine. Real and simulated machines differ only here."""

from typing import Literal

Why = Literal["", "migrated", "deleted", "detached"]


# In place of a migration's id, for departures that are too many to count. No arrival has it, so only `abandon` ends it.
UNCOUNTED = "(uncounted)"


# An actuator raises `TimeoutError` for a change that it has asked for, and that may yet happen. Unless the next scan
# shows the change, the outcome's reason begins with this.
UNCERTAIN = "uncertain: "

# Attributes of a `vms` row, on machines that say `migrations=overlap`. The machine sets the first on a VM that a create
# defined and never started. The agent sets the second on a create that may have been begun before: to `start` if only
# that is left to do, or else to `make`. The machine must then make it only if it can prove that it never ran. So
# that it can, an actuator may have `expect(vm)`, which the agent calls before it asks leave for a VM's first create.
UNSTARTED, AGAIN = "unstarted", "again"
