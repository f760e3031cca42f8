import subprocess
import sys
from pathlib import Path


def test_the_demo_passes_its_own_checks():
    demo = Path(__file__).parents[2] / "examples" / "demo.py"
    result = subprocess.run([sys.executable, demo], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    assert result.stdout.count("[checked on disk]") == 7
    assert "up --detach" in result.stdout.partition("Now with your own files")[2]
