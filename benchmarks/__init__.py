from rollcall.common import unwind

unwind.on_termination()  # A benchmark that `timeout` ends must not leave its servers and gigabytes of files behind.
