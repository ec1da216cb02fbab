"""Marks the case of a test that shows an open bug, beside the control that passes."""

import pytest


def bug(case, name, raises=AssertionError):
    return pytest.param(case, marks=pytest.mark.xfail(strict=True, raises=raises, reason=f"journal/bugs/{name}.md"))
