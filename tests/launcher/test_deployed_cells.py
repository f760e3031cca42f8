"""Cells in a cluster file, with each machine a folder on a loopback address of its own."""

import pytest

from kestrel.launcher.plan import Plan
from kestrel.model.errors import InvalidObject
from tests.launcher.test_deploy import MACHINES, contents, write


@pytest.fixture(autouse=True)
def _switch(monkeypatch):
    monkeypatch.setenv("KESTREL_EXPERIMENTAL_CELLS", "1")


def team(cell, *lasts, runs=("catalogue", "daemons")):
    return f"[[machines]]\nhosts = {[f'127.0.0.{last}' for last in lasts]}\nruns = {list(runs)}\ncells = [{cell}]\n"


def test_cells_that_no_group_names_share_the_other_machines(tmp_path):
    home = write(tmp_path, "cells = 3" + MACHINES + team(1, 41) + "[settings]\ncells.directories = 1")
    shared, daemons, lone = (Plan.load(home.machine(f"127.0.0.{last}")) for last in (11, 21, 41))
    assert [group.cell for group in shared.groups(home) if group.admin_url] == daemons.daemon_cells == [0, 2, 3]
    assert len(set(shared.ports())) == 12 and shared.directories == [3]
    assert lone.ports() == [5432] and lone.daemon_cells == [1] and not lone.founding
    assert lone.cells[0].admin_password not in "".join(contents(home.machine("127.0.0.21")).values())


@pytest.mark.parametrize(
    ("machines", "message"),
    [
        (MACHINES, "no cell can be removed"),
        ("cells = 2" + MACHINES + team(2, 41), "names cell 2, but its last is 1"),
        ("cells = 2" + MACHINES + team(1, 41, 42), "cell 1 on 2 hosts"),
        ("cells = 2" + MACHINES + team(1, 41), "another number of nodes"),
        ("cells = 2" + MACHINES.replace('"daemons"]', '"daemons"]\ncells = [0]'), "the daemons of cell 1"),
        ("cells = 2" + MACHINES + "[settings]\ncells.directories = 1", "was 0 when this cluster was made"),
        ("cells = 2" + MACHINES + "[ports]\npatroni = 5434", "cannot have port 5434"),
    ],
    ids=range(7),
)
def test_a_wrong_change_of_cells_is_explained_and_nothing_is_written(tmp_path, machines, message):
    before = contents(home := write(tmp_path, "cells = 2" + MACHINES))
    with pytest.raises(InvalidObject, match=message):
        write(tmp_path, machines)
    assert contents(home) == before
