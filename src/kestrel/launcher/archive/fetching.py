"""The `restore_command` of a restore's private server, which runs it in its data folder.

Arguments: the archive, the programs zstd and pg_waldump, the name of a file of WAL, and where to put it. It is run for
each segment, so it imports nothing of Kestrel's.

The WAL's record of a new tablespace names a folder, perhaps the live server's, which a replay would write into. So the
WAL ends at such a record.
"""

import os
import re
import shutil
import subprocess
import sys
import traceback
from pathlib import Path

TAIL = "tail"  # Has the timelines' histories, and the last segment.
TABLESPACE_MET = "tablespace-met"
_ABSENT, _FAILED = 1, 255  # PostgreSQL takes the first for the end of the WAL, and gives up at the second.
_SEGMENT, _PAGE = 16 * 2**20, 8192
_NEW_TABLESPACE = re.compile(rb'lsn: (\w+)/(\w+), prev \S+ desc: CREATE \d+ "[^"]')


def fetch(archive: str, zstd: str, waldump: str, name: str, target: str) -> int:
    is_segment, packed = "." not in name, Path(archive, f"{name}.zst")
    Path(target).unlink(missing_ok=True)
    if is_segment and packed.exists():
        with open(target, "wb") as file:
            subprocess.run([zstd, "--decompress", "--quiet", "--stdout", packed], stdout=file, check=True)
    elif Path(TAIL, name).exists():
        shutil.copyfile(Path(TAIL, name), target)
    else:
        return _ABSENT
    if is_segment:
        _end_at_tablespace(waldump, int(name[8:16], 16) * 2**32 + int(name[16:], 16) * _SEGMENT, target)
    return 0


def _end_at_tablespace(waldump: str, start: int, target: str) -> None:
    """A record may begin on the last page of the segment before."""
    (scanned := Path("scanned")).mkdir(exist_ok=True)
    before, this = (scanned / f"00000001{at >> 32:08X}{at % 2**32 // _SEGMENT:08X}" for at in (start - _SEGMENT, start))
    for old in set(scanned.iterdir()) - {before}:
        old.unlink()
    os.link(target, this)
    for first, last in [(start - _PAGE, start + _PAGE)] * before.exists() + [(start, start + _SEGMENT)]:
        bounds = (f"--{side}={at >> 32:X}/{at % 2**32:X}" for side, at in (("start", first), ("end", last)))
        # It fails where the WAL ends, which the server finds out for itself.
        scan = subprocess.run([waldump, f"--path={scanned}", "--rmgr=Tablespace", *bounds], capture_output=True)
        if scan.returncode not in (0, 1):
            scan.check_returncode()
        if found := _NEW_TABLESPACE.search(scan.stdout):
            os.truncate(target, max(0, (int(found[1], 16) << 32 | int(found[2], 16)) - start))
            os.truncate(target, _SEGMENT)
            Path(TABLESPACE_MET).touch()
            return


if __name__ == "__main__":
    try:
        sys.exit(fetch(*sys.argv[1:]))
    except Exception:
        traceback.print_exc(limit=0)
        sys.exit(_FAILED)
