"""From a request to a VM: choose a host and an address, prove them free, reserve them, and send the orders in turn."""
