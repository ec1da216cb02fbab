"""Attributes of an export that say what its rows cannot, so that a store that is rebuilt from it is no surer."""

# Of an address: further ports that may use it unseen, percent-encoded. Once read, each has a row with this mark.
KEPT_FOR = "kept_for"
# Of an attachment: only the backup calls its volume multi-attach, and that did not list this VM.
SHARING_UNPROVEN = "sharing_unproven"
# Of a VM, port or address, once the export is read: its row may be just one side of a conflict or a move.
ONE_SIDE = "one_side"
