"""The event loop of every server process."""

import gc
import resource
from collections.abc import Coroutine

import uvloop


def run_loop(main: Coroutine[None, None, None]) -> None:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    # A batch makes tens of thousands of short-lived objects, which the default threshold would scan again and again.
    gc.freeze()
    gc.set_threshold(50_000, 20, 20)
    uvloop.run(main)
