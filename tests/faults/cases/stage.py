"""A catalogue machine's part in a fault of several steps. The three keep time by the clock, and exchange no word."""

import time
from collections.abc import Callable
from dataclasses import dataclass

from tests.support.cluster import Cluster
from tests.support.nodes import Nodes

LOOKING_SECONDS = 8  # In which all three read the roles, and none acts.


@dataclass(frozen=True)
class Stage:
    machine: Cluster
    node: str
    began: float  # By the steady clock.
    in_step: Callable  # Takes seconds to wait. Gives the roles, or None.
    without_power: Callable  # A context. Takes whether the machine is destroyed.
    mark: Callable  # Records that a step, which it names, has come about.

    @property
    def nodes(self):
        return Nodes(self.machine)

    def roles(self):
        view = self.in_step(LOOKING_SECONDS)
        assert view, "The catalogue's three nodes were not in step when the case began."
        self.wait_for(LOOKING_SECONDS)
        return view

    def left_until(self, second):
        return max(self.began + second - time.monotonic(), 0)

    def wait_for(self, second):
        time.sleep(self.left_until(second))
