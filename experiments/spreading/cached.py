"""Every read and write goes through the page cache."""

from rollcall.log import folder

folder._DIRECT_FROM_BYTES = folder._DIRECT_READ_BYTES = 1 << 40
