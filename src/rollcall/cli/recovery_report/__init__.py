"""The recovery report: one HTML file that needs nothing else."""

from rollcall.cli.recovery_report.page import write

__all__ = ["write"]
