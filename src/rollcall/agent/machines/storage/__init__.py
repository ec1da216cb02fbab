"""Ceph RBD, and tgt with LVM."""
