"""cinder's share of the repair: volumes and their attachments."""
