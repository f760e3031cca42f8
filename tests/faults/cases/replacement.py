"""An empty replacement starts first, and then a node that lacks writes. The only disk that has them comes last."""

from tests.faults.cases.case import Case
from tests.faults.schedule import Planned

KIND, REPLACED = "replacement first", "replaced"
ALL_OFF, REPLACEMENT_STARTS, STALE_STARTS, SOUND_STARTS = 35, 40, 52, 100  # Seconds into the fault.


def _play(stage):
    view = stage.roles()
    if stage.node == view.synchronous:
        with stage.without_power(False):
            stage.wait_for(STALE_STARTS)
        return
    stage.wait_for(ALL_OFF)
    with stage.without_power(destroyed := stage.node == view.leader):
        stage.wait_for(REPLACEMENT_STARTS if destroyed else SOUND_STARTS)
    if destroyed:
        stage.mark(REPLACED)


CASE = Case(
    seconds=130,
    promises=["P2 an acknowledged rule is shown"],
    marks=[REPLACED],
    faults=lambda _: [Planned(10, SOUND_STARTS, KIND, "catalogue machine", "catalogue", 0.0)],
    scripts={KIND: _play},
)
