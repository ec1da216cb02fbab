#!/bin/sh
# Installs and starts a Rollcall agent: see `sh FILE --help`. Keep this file secret, since it holds a join token.
refuse() { echo "unfit-host: $1. Nothing was changed." >&2; exit 3; }
[ "$(wc -c < "$0")" -eq @BYTES@ ] || { echo "bad-input: $0 is not whole. Copy it again." >&2; exit 2; }
[ "$(uname -sm)" = "@SYSTEM@" ] || refuse "this bundle is for @SYSTEM@, and this host is $(uname -sm)"
fits='import sys, sysconfig; sys.exit(sysconfig.get_config_var("SOABI") != "@ABI@")'
for python in "${ROLLCALL_PYTHON:-/usr/bin/python@PYTHON@}" "${ROLLCALL_PYTHON:-python@PYTHON@}" "${ROLLCALL_PYTHON:-python3}"; do
    "$python" -IS -c "$fits" 2>/dev/null && exec "$python" -IS -- "$0" "$@"
done
refuse "this bundle needs Python @PYTHON@. Install it, name it in ROLLCALL_PYTHON, or make a bundle with this host's Python"
