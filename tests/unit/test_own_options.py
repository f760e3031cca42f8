"""What `kestrel up --set` changes on a deployed machine, against what its cluster file says."""

import pytest

from kestrel.launcher import up
from kestrel.launcher.planning.local import Request
from kestrel.launcher.planning.plan import Plan
from tests.launcher.test_deploy import MACHINES, write


@pytest.fixture
def start(tmp_path, monkeypatch):
    """Deploys if it is given the file's `backup.to`, starts a machine, and returns what that has for it."""

    async def run(machine, on_ready, owner, adopt):
        on_ready(None)

    def start(in_file=None, **settings):
        if in_file is not None:
            home = write(tmp_path, MACHINES.replace('backup.to = ""', f'backup.to = "{in_file}"'))
            start.machine = home.machine("127.0.0.11")
        up.up(start.machine, Request(settings=settings), lambda *_: None, detach=False, owner=None)
        return Plan.load(start.machine).given_options["backup.to"]

    monkeypatch.setattr(up.Machine, "run", run)
    return start


def test_it_holds_until_the_files_value_changes(start, tmp_path):
    first, second, filed = (str(tmp_path / name) for name in "abc")
    assert [start("", **{"backup.to": first}), start(), start("")] == [first] * 3
    assert [start(**{"backup.to": second}), start("")] == [second] * 2
    assert [start(filed), start(), start("")] == [filed, filed, ""]


def test_it_ends_once_the_file_has_taken_it_over(start, tmp_path):
    first, second = (str(tmp_path / name) for name in "ab")
    assert [start(first, **{"backup.to": second}), start(second), start(first)] == [second, second, first]


def test_a_backup_that_was_begun_under_the_last_release_goes_on(start):
    start("")
    start.machine.own_options.write_text('{"backup.to": "/var/backups/kestrel"}')
    assert start("") == "/var/backups/kestrel"
