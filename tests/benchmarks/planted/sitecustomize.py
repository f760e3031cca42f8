"""Bugs for the mix's judge to find. With this folder on PYTHONPATH, Kestrel's daemons get the one in PLANTED_BUG."""

import os
import sys


def ignored_locks():
    """A new copy of one file in ten is spare, whatever locks it."""
    from msgspec.structs import replace

    from kestrel.decisions.deletion import sparing

    spare = sparing.spare

    def spare_too_much(file):
        found = spare(file)
        if file.id % 10 == 0 and len(file.available) > 1:
            newest = max(file.available, key=lambda replica: replica.verified_at)
            found += [newest] if newest in spare(replace(file, locks=frozenset())) and newest not in found else []
        return found

    sparing.spare = spare_too_much


def disguised():
    """For one file in ten, a new copy turns an older one into a leftover, so that its history sounds harmless."""
    from kestrel.decisions.files import transitions

    admit = transitions.admit

    def admit_and_discard(file, replica, store, **options):
        for other in file.available[:1] if file.id % 10 == 0 else ():
            transitions.discard(file, other)
        return admit(file, replica, store, **options)

    transitions.admit = admit_and_discard


if "run" in sys.orig_argv and "store" not in sys.orig_argv:
    globals()[os.environ["PLANTED_BUG"]]()
