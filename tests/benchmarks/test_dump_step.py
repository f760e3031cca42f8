"""The dump step of the comparison with Rucio ends, and finds what it planted."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

SMALL = ["catalogue.memory=512MiB", "standin.stores_per_process=15"]
SMALL += [f"processes.{role}=1" for role in ("api", "evaluator", "mover", "reaper")]


@pytest.mark.slow
@pytest.mark.timeout(700)
def test_a_dump_does_not_wait_out_days_of_grace():
    command = ["timeout", "--signal=INT", "600", sys.executable, "-m", "benchmarks.peer", "audit=5000"]
    command += [f"--set={one}" for one in SMALL]
    lines = subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True).splitlines()
    assert 5 in [json.loads(line).get("lost") for line in lines]
