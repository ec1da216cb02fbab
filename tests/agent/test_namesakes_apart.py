"""See journal/fresh-signatures.md."""

import os

from rollcall.agent import kernel_copy


def test_trials_in_separate_network_namespaces_are_separate_machines(tmp_path, monkeypatch):
    def register_in(namespace):
        with monkeypatch.context() as patch:
            patch.setattr(os, "readlink", {"/proc/self/ns/net": namespace}.get)
            return kernel_copy.register_for(tmp_path)

    assert register_in("net:[1]") == register_in("net:[1]") != register_in("net:[2]")
