"""One seed's own process: `python -m tests.simulation.seed FOLDER [SEED CELLS STEPS [THEME ...]]`.

With a folder alone it makes the empty catalogue there, of which each seed's folder then holds a copy.
"""

import gc
import json
import logging
import os
import sys
from pathlib import Path

from tests.simulation import hashes
from tests.simulation.terms import STRAINED, UNSYNCED


def _log_to(file, loop, process):
    def from_the_living(record):
        record.at, record.who = loop.now, process.get().name
        return process.get().alive

    handler = logging.FileHandler(file)
    handler.addFilter(from_the_living)
    logging.basicConfig(level=logging.INFO, format="%(at)8.3f %(who)-11s %(message)s", handlers=[handler])


def main(folder, seed=0, cells=0, steps=0, themes=()):
    """The imports come in this order because modules hash, read clocks and draw seeds as they are loaded."""
    hashes.fix_none()
    from tests.simulation.loop import PROCESS, take_over

    loop = take_over(seed)
    from kestrel.catalogue.db.migrate import migrate
    from kestrel.runner.reading_slots import ReadingSlots
    from tests.simulation import costs, postgres
    from tests.simulation.cluster import Cluster
    from tests.simulation.story import Story

    hashes.fix_classes("kestrel")
    gc.freeze()
    _log_to(folder / "log", loop, PROCESS)
    with postgres.running(loop, folder / "postgres") as catalogue, (folder / "trace").open("w") as loop.trace:
        if not cells:
            catalogue.create("cell0")
            return loop.run_until_complete(migrate(postgres.url("cell0")))
        if costs.NAME in themes:
            story = costs.Costs(Cluster(catalogue, folder, cells, unsynced="", packs=True))
        else:
            unsynced, large = UNSYNCED[seed % len(UNSYNCED)], seed % 5 >= 3
            cluster = Cluster(catalogue, folder, cells, unsynced, packs=not seed % 2, large=large)
            if large:
                ReadingSlots.is_strained = lambda _, store: store.name in STRAINED
            story = Story(cluster, seed, themes)
        outcome = loop.run_until_complete(story.play(steps))
        (folder / "outcome").write_text(json.dumps(outcome | {"seconds": loop.now, "digest": loop.digest.hexdigest()}))


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:5]), themes=sys.argv[5:])
    os._exit(0)  # The simulated processes are still in the middle of their work.
