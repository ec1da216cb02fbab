from rollcall.drill import janitor as module
from rollcall.drill.janitor import Janitor


def test_a_process_that_is_given_a_killed_childs_number_is_left_alone(monkeypatch):
    """A test cannot choose a process's number. So the child is spared its kill, and then stands for the stranger."""
    with monkeypatch.context() as patch, Janitor() as janitor:
        child = janitor.start("timeit", "import time; time.sleep(600)")
        patch.setattr(module, "signal_group", lambda *_: True)
        patch.setattr(child, "wait", lambda: None)
        patch.setattr(janitor, "reap", lambda: None)
        janitor.kill(child)
    child.terminate()
    assert child.wait() == -15
