"""A run on this machine says what it leaves out, and loses nothing if it fails."""

import shutil
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from tests.faults.history import History
from tests.faults.inflict import meet
from tests.faults.local import FaultsLeftOut, impossible, kept_if_it_fails
from tests.faults.record import Fault
from tests.faults.report import left_out
from tests.faults.schedule import CUTS, POWER


def test_each_fault_that_is_left_out_is_named():
    with pytest.warns(FaultsLeftOut, match="need root") as said:
        kinds = impossible(isolated=False, own_disks=False, skewed=True)
    assert {*CUTS, *POWER} <= set(kinds)
    assert all(any(kind in str(warning.message) for warning in said) for kind in kinds)
    assert "skew" not in kinds


def test_a_verdict_names_the_kinds_that_its_run_did_not_meet():
    named = left_out(History([Fault("partition", "service machine", "host", 0, 1)])).split(", ")
    assert "partition" not in named and {"deaf", "bare", "hung disk", "cell lost"} <= set(named)


@pytest.mark.filterwarnings("error")
def test_none_is_left_out_on_a_machine_that_has_all():
    assert impossible(isolated=True, own_disks=True, skewed=True) == []


@pytest.mark.parametrize("failure", [AssertionError, pytest.fail.Exception], ids=["breach", "timeout"])
def test_a_failing_run_keeps_its_folder_and_says_where(failure, tmp_path_factory):
    with pytest.raises(failure) as raised, kept_if_it_fails() as folder:
        (folder / "record").touch()
        raise failure("no")
    assert (folder / "record").exists()
    assert f"kept in {folder}" in raised.value.__notes__[0]
    assert not folder.is_relative_to(tmp_path_factory.getbasetemp())
    shutil.rmtree(folder)


def test_a_passing_run_leaves_nothing():
    with kept_if_it_fails() as folder:
        (folder / "record").touch()
    assert not folder.exists()


def test_two_machines_wait_for_a_third_that_is_late(tmp_path):
    with ThreadPoolExecutor() as threads:
        early = [threads.submit(meet, tmp_path, name, "abc") for name in "ab"]
        gone_on = wait(early, 0.3).done
        meet(tmp_path, "c", "abc")
    assert not gone_on and not any(each.exception() for each in early)
