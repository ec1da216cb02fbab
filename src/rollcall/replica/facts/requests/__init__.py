"""Requests for VMs: those under way, what they hold meanwhile, and each one's single outcome."""
