#!/usr/bin/env python3
"""A node's data folder is a link to a folder on another disk. That disk is replaced, and the clone lands beside the
link instead.

--control: the data folder is a plain, empty folder.
"""

import shutil

from lab import CONTROL, main, say, until


def scenario(lab):
    lab.up("--ha")
    third = lab.settle()[2]
    lab.kill_node(third)
    shutil.rmtree(data := lab.data(third))
    (place := data if CONTROL else lab.dir / third / "big-disk").mkdir(0o700)
    if not CONTROL:
        data.symlink_to(place)
    until(lambda: third not in lab.members(), 30, 1)
    lab.start_node(third)
    filled = until(lab.roles, 50, 1)
    log = lab.log(f"{third}-patroni")
    say(
        "in step:",
        filled,
        "| failed clones:",
        log.count("NotADirectoryError"),
        "| still a link:",
        data.is_symlink(),
        "| on that disk:",
        (place / "PG_VERSION").exists(),
    )
    return not (filled and (place / "PG_VERSION").exists())


main(scenario)
