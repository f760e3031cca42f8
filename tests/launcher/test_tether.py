import runpy
import shutil
import subprocess

from kestrel.launcher import tether


def test_a_program_starts_while_an_install_has_removed_the_file(tmp_path):
    """Or a backup that is being read back just then would be taken for damaged."""
    copy = shutil.copy(tether.__file__, tmp_path / "tether.py")
    loaded = runpy.run_path(copy)
    copy.unlink()
    assert subprocess.check_output(loaded["command"]("echo", "started")) == b"started\n"
