"""What may be between two hosts: what its last host still holds, and what may have left a host that was written off."""
