"""A tablet that is short of processor time."""
import os
import signal
import threading
import time
from contextlib import contextmanager, suppress

NEEDS_A_CORE = "the tablet has a share of one core, and far less if other cases use that core"


@contextmanager
def weak(node, share):
    """Leaves the node about this share of one core, by pausing it 25 times a second."""
    done, proc, cores = threading.Event(), node.proc, sorted(os.sched_getaffinity(0))
    for thread in os.listdir(f"/proc/{proc.pid}/task"):
        with suppress(OSError):
            os.sched_setaffinity(int(thread), {cores[proc.pid % len(cores)]})

    def throttle():
        while not done.is_set():
            proc.send_signal(signal.SIGSTOP)
            time.sleep(0.04 * (1 - share))
            proc.send_signal(signal.SIGCONT)
            time.sleep(0.04 * share)

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()
