"""One file that installs and starts an agent on any host. journal/agent-bundle.md compares it with other packagings.

It is a shell script (`header.sh`) followed by a zip archive:

__main__.py      `unpack.py`, which needs only the standard library
manifest.json    a `Manifest`. It holds the join token, and is never unpacked
code-DIGEST/     the agent and its libraries. Python runs this folder, with an agent.toml as its argument
python-DIGEST/   the `runtime`. It is unpacked only on a host whose own Python cannot run that
"""
