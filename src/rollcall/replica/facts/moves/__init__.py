"""Where each VM and port has been, so that one between two hosts is not taken for deleted."""
