"""Answers to the API's questions. They read a `World` that has caught up, and change nothing."""
