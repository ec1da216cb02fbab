"""Carrying out a plan that an operator has signed. A step is sent only while the reason for it still holds."""
