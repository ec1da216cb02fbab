# A create with NVRAM that fails stays uncertain

**Found by** an independent tester (a model). Fixed.

**How it showed.** The domain stayed, with its address.

**Cause.** libvirt undefines no domain with NVRAM unless it is told what to do with that.

**Fix.** It is removed, since no guest has had it. The script's set-up now seals the subnet, as its first VM has no filter.

**Cost.** None.

**Tests.** tests/real/machines/test_only_what_was_asked.py. The tester's script `failed_uefi_create_never_ends` and its control pass.
