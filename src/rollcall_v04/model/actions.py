"""What each action touches. The planner shows these rows to the operator; the agent compares them with a fresh scan."""

# These may remove a side of a conflict. Releases before 0.4.0 drop `kept` from a plan, and do not sign its length.
MAY_KEEP_A_SIDE = ("delete", "detach", "unplug", "unassign")
