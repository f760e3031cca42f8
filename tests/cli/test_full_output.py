"""Standard output may be a file on a full disk."""

import subprocess
import sys

import pytest

PROGRAM = """
from kestrel.cli import output
from kestrel.cli.root import cli

@cli.command()
def rows():
    output.listing(range({count}), ["Number"], lambda number: [number])

cli.borrow("__main__", "rows")
cli()
"""


@pytest.mark.parametrize("options", [[], ["--json"]])
@pytest.mark.parametrize("count", [1, 100_000])
def test_a_full_disk_gives_one_line_of_error(options, count):
    with open("/dev/full", "w") as full:
        argv = [sys.executable, "-E", "-c", PROGRAM.format(count=count), "rows", *options]
        done = subprocess.run(argv, stdout=full, stderr=subprocess.PIPE, text=True)
    assert (done.returncode, done.stderr) == (1, "Error: No space left on device.\n")
