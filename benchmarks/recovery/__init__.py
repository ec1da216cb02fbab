"""The whole recovery of an OpenStack cloud. See __main__.py."""
