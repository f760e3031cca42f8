"""A refusal that says "Nothing was changed" speaks of its own try, and not of what the client did before it."""

import re
from collections.abc import Iterator
from contextlib import contextmanager

from kestrel.model.errors import KestrelError

NOTHING_DONE = re.compile(r"Nothing was \w+")


def amended(error: KestrelError, truth: str | None) -> KestrelError:
    """`truth` is a sentence without its full stop, or None if nothing was done before."""
    if truth:
        error.message = NOTHING_DONE.sub(truth, error.message)
        error.args = (error.message,)
    return error


@contextmanager
def partly_done(truth: str | None) -> Iterator[None]:
    try:
        yield
    except KestrelError as error:
        amended(error, truth)
        raise
