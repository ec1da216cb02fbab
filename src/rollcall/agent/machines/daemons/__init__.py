"""What surrounds an old daemon: the service manager, supervisor or container that starts it and ends with it."""
