"""What must be true before anything is given out or taken away. Each check passes, or names its obstacle."""
