import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.faults import power

STORY = """
import os, sys
from pathlib import Path
from tests.faults.power import Disk

disk = Disk(root := Path(sys.argv[1]))
disk.install()
with open(root / "file", "wb", buffering=0) as file:
    file.write(b"synced")
    os.fsync(file.fileno())
    file.write(b" and not")
disk.cut_power()
disk.mount()
print((root / "file").read_text())
"""


def test_a_power_cut_loses_just_what_was_not_synced(tmp_path):
    if not power.available():
        pytest.skip("needs root and a loop device")
    (root := tmp_path / "machines" / "host").mkdir(parents=True)
    command = ["unshare", "--mount", sys.executable, "-c", STORY, root]
    assert subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True).splitlines()[-1] == "synced"


@pytest.mark.slow
@pytest.mark.parametrize("system", ["ext4", "xfs"])
def test_an_upload_that_xrootd_has_synced_keeps_its_bytes_and_its_name_and_any_other_is_lost(tmp_path, system):
    if not (power.available() and shutil.which(f"mkfs.{system}")):
        pytest.skip(f"it needs root, a loop device and mkfs.{system}")
    command = ["unshare", "--mount", sys.executable, "-m", "tests.faults.store_power", tmp_path, system, "1"]
    fates = json.loads(subprocess.check_output(command, cwd=Path(__file__).parents[2]).splitlines()[-1])
    assert {way: "whole" in found for way, found in fates.items()} == {
        "synced": True,
        "no sync": False,
        "no truncate": False,
        "pulled, with the log on the disk": True,
    }
