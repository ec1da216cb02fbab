"""Patterns for addresses that are certainly canonical. Matching one is several times faster than `canonical_ip`, which
stays the rule: it decides whatever they do not match."""

import re

_OCTET = r"(?:1[0-9][0-9]|2[0-4][0-9]|25[0-5]|[1-9][0-9]|[0-9])"
IPV4 = r"\.".join([_OCTET] * 4)
GROUP = r"[1-9a-f][0-9a-f]{0,3}"
GROUPS = rf"{GROUP}(?::(?:0:)?{GROUP})*"  # A zero only ever stands alone, between others.
_COLONS = r"(?:[^:]*+:){7}"

PLAIN_ADDRESS = re.compile(rf"{IPV4}|(?!{_COLONS}){GROUPS}::(?:{GROUPS})?|(?={_COLONS}[^:]*+\Z){GROUPS}")
