#!/bin/sh
# Installs and starts a Rollcall agent: see `sh FILE --help`. Keep this file secret, since it holds a join token.
refuse() { echo "unfit-host: $1. Nothing was changed." >&2; exit 3; }
[ "$(wc -c < "$0")" -eq @BYTES@ ] || { echo "bad-input: $0 is not whole. Copy it again." >&2; exit 2; }
[ "$(uname -sm)" = "@SYSTEM@" ] || refuse "this bundle is for @SYSTEM@, and this host is $(uname -sm)"
fits='import sys, zipfile, zlib; sys.exit(sys.version_info < (3, 6))'
for python in /usr/bin/python@PYTHON@ python@PYTHON@ python3 /usr/libexec/platform-python; do
    python=${ROLLCALL_PYTHON:-$python}
    "$python" -IS -c "$fits" 2>/dev/null && exec "$python" -IS -- "$0" "$@"
done
refuse "unpacking this bundle needs Python 3.6 or later. Install one, or name it in ROLLCALL_PYTHON"
