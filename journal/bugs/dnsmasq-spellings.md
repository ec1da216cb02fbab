# Addresses that dnsmasq's settings name in usual spellings are given out

**Found by** an independent tester (a model). Fixed.

**How it showed.** dnsmasq is the registrar. The site's configuration file has `server=/corp.example/10.1.0.53`, `address=/git.example/10.1.0.54`, a
`dhcp-boot` URL at 10.1.0.55, `dhcp-hostsfile = FILE` with a printer at 10.1.0.56, and `dhcp-range = 10.1.0.100,10.1.0.200,12h`. dnsmasq's log shows
that it obeys the file. New VMs get .53, .54, .55, .56 and .150. Spelt without the slashes and spaces, all five are refused.

**The promise.** docs/machines.md: "Neither gives out an address that its settings name". No address is given out twice.

**Cause.** `mentioned_in` in agent/machines/network/addresses.py takes `/` and `:` for parts of a word, so an address after a domain or in a URL is
none. In dnsmasq.py, `_FILES` and `_kept_back` need `=` right after the option's name, though dnsmasq allows spaces around it.

**Fix.** Spaces may surround `=` and commas, and a path may have quotes or a comment. A slash ends a word, unless a prefix length follows.

**Cost.** None.

**Test.** tests/real/machines/test_dnsmasq_spellings.py, with its control. tests/machines/test_names_that_mislead.py has further shapes.
