"""Whether everyone who could hold a thing has said that they do not.

One scan of each host is no snapshot: a VM can move from a host not yet scanned to one that was. So a group is *covered*
only once all have reported, and then all have answered one more roll call. Nothing reads `absent` without that.
"""
