"""Run by Patroni in place of pg_rewind. It gives up a spoilt disk, and keeps the WAL that a rewound node must replay.

pg_rewind removes the segments that the new primary no longer has. It spares those from the last common checkpoint's
record on, but replay starts where that checkpoint began, which under load is some segments earlier.

Arguments: pg_rewind's path, and its arguments, of which the source is the last.
"""

import os
import re
import shutil
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from kestrel.client.private_files import sync
from kestrel.decisions.nodes.backups import SEGMENT, parse_position, segment_name
from kestrel.launcher.database.data_folder import SEGMENT_NAMES, beside
from kestrel.launcher.ha import half_rewound
from kestrel.launcher.ha.copying import watchful

_BEGINS = b"rewinding from last common checkpoint"  # It says so before it changes anything.


def rewind(command: list[str]) -> int:
    data = Path(command[command.index("-D") + 1])
    if not half_rewound.is_spoilt(data):
        with half_rewound.changing(data):
            done = _keeping_wal(command, data)
            sys.stderr.buffer.write(done.stderr)
            if done.returncode == 0 or (done.returncode > 0 and _BEGINS not in done.stderr):
                half_rewound.vouch_for(data)
                return done.returncode
    print(f"The rewind was cut short. The disk is kept as {half_rewound.set_aside(data)}.", file=sys.stderr)
    return 1


def _keeping_wal(command: list[str], data: Path) -> subprocess.CompletedProcess[bytes]:
    wal, kept = data / "pg_wal", beside(data, "wal.kept")
    shutil.rmtree(kept, ignore_errors=True)
    kept.mkdir()
    try:
        for segment in wal.glob(SEGMENT_NAMES):
            os.link(segment, kept / segment.name)
        done = subprocess.run(command, stderr=subprocess.PIPE, env=os.environ | {"LC_ALL": "C"})
        if done.returncode == 0 and (label := data / "backup_label").exists():
            _put_back(kept, wal, label.read_text())
            _cut_off_at_fork(wal, done.stderr.decode(errors="replace"))
            sync(wal)
        return done
    finally:
        shutil.rmtree(kept)


def _put_back(kept: Path, wal: Path, label: str) -> None:
    """Only what lies before the checkpoint's record, which both servers' histories share."""
    [first] = re.findall(r"START WAL LOCATION: .*\(file (\w+)\)", label)
    [(high, low)] = re.findall(r"CHECKPOINT LOCATION: (\w+)/(\w+)", label)
    end = f"{first[:8]}{int(high, 16):08X}{int(low, 16) >> 24:08X}"
    for segment in kept.iterdir():
        if first <= segment.name < end and not (wal / segment.name).exists():
            os.link(segment, wal / segment.name)


def _cut_off_at_fork(wal: Path, said: str) -> None:
    """pg_rewind spares the segment in which the histories parted, with this node's own writes after that.

    If the new primary no longer has its version of that segment, PostgreSQL would replay those writes again.
    """
    for position, timeline in re.findall(r"servers diverged at WAL location (\S+) on timeline (\d+)", said):
        number, offset = divmod(parse_position(position), SEGMENT)
        with suppress(FileNotFoundError), (wal / segment_name(((int(timeline), 0),), number)).open("r+b") as segment:
            segment.seek(offset)
            segment.write(bytes(SEGMENT - offset))
            segment.flush()
            os.fsync(segment.fileno())


if __name__ == "__main__":
    if "-D" not in sys.argv:  # Patroni also runs it just to see that it is there.
        os.execv(sys.argv[1], sys.argv[1:])
    sys.exit(rewind([*sys.argv[1:-1], watchful(sys.argv[-1])]))
