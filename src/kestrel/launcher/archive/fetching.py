"""The `restore_command` of a restore's private server, which runs it in its data folder.

Arguments: the archive, the programs zstd and pg_waldump, the name of a file of WAL, and where to put it. It is run for
each segment, so it imports nothing of Kestrel's.

The WAL's record of a new tablespace names a folder, perhaps the live server's, which a replay would write into. So that
name is blanked, which puts the tablespace inside the data folder. The server may have read the record's beginning with
the segment before, so it is made to give up, and is started again.
"""

import os
import re
import shutil
import subprocess
import sys
import traceback
from itertools import count, islice
from pathlib import Path

TAIL = "tail"  # Has the timelines' histories, and the last segment.
TABLESPACE_MET = "tablespace-met"  # The server is to be started again.
_PATCHES = Path("wal-patches")  # Each line has a place in the WAL, and the byte to put there.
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
        _blank_tablespaces(waldump, start := int(name[8:16], 16) * 2**32 + int(name[16:], 16) * _SEGMENT, target)
        _name_for_parents(name, start, target)
    return 0


def _name_for_parents(name: str, start: int, target: str) -> None:
    """A replay that stops before a timeline began reads its prepared transactions again, under the parent's name."""
    history = Path(TAIL, f"{name[:8]}.history")
    for parent, end in map(str.split, history.read_text().splitlines() if history.exists() else []):
        high, low = (int(half, 16) for half in end.split("/"))
        if (high << 32 | low) >= start:
            (alias := Path("pg_wal", f"{int(parent):08X}{name[8:]}")).unlink(missing_ok=True)
            shutil.copyfile(target, alias)


def _blank_tablespaces(waldump: str, start: int, target: str) -> None:
    """A record may begin on the last page of the segment before."""
    (scanned := Path("scanned")).mkdir(exist_ok=True)
    before, this = (scanned / f"00000001{at >> 32:08X}{at % 2**32 // _SEGMENT:08X}" for at in (start - _SEGMENT, start))
    for old in set(scanned.iterdir()) - {before}:
        old.unlink()
    os.link(target, this)
    lines = _PATCHES.read_text().splitlines() if _PATCHES.exists() else []
    patches = {int(at): int(byte) for at, byte in map(str.split, lines)}
    with open(target, "r+b") as file:
        for at in (at for at in patches if start <= at < start + _SEGMENT):
            os.pwrite(file.fileno(), bytes([patches[at]]), at - start)
    for first, last in [(start - _PAGE, start + _PAGE)] * before.exists() + [(start, start + _SEGMENT)]:
        bounds = (f"--{side}={at >> 32:X}/{at % 2**32:X}" for side, at in (("start", first), ("end", last)))
        # It fails where the WAL ends, which the server finds out for itself.
        scan = subprocess.run([waldump, f"--path={scanned}", "--rmgr=Tablespace", *bounds], capture_output=True)
        if scan.returncode not in (0, 1):
            scan.check_returncode()
        if found := _NEW_TABLESPACE.search(scan.stdout):
            if (at := int(found[1], 16) << 32 | int(found[2], 16)) not in patches:
                wal = (before.read_bytes() if before.exists() else bytes(_SEGMENT)) + this.read_bytes()
                patches |= _blanked(wal, start - _SEGMENT, at)
                _PATCHES.write_text("".join(f"{at} {byte}\n" for at, byte in patches.items()))
                Path(TABLESPACE_MET).touch()
            os.unlink(target)
            raise ValueError("The WAL makes a tablespace.")


def _blanked(wal: bytes, start: int, at: int) -> dict[int, int]:
    """The bytes of the record `at` that place, with an empty folder name. See PostgreSQL's xlogrecord.h."""
    length = int.from_bytes(wal[at - start : at - start + 4], sys.byteorder)
    outside_page_headers = (one for one in count(at) if one % _PAGE >= 24 and one % _SEGMENT >= 40)
    places = list(islice(outside_page_headers, length))
    record, data = bytearray(wal[one - start] for one in places), 24
    while (kind := record[data]) < 254:  # An origin or a transaction's id may come before the length of the data.
        data += {252: 5, 253: 3}[kind]
    record[data + (2 if kind == 255 else 5) + 4] = 0  # The name follows the tablespace's id.
    record[20:24] = _crc32c(record[24:] + record[:20]).to_bytes(4, sys.byteorder)
    return dict(zip(places, record, strict=True))


def _crc32c(data: bytearray) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


if __name__ == "__main__":
    try:
        sys.exit(fetch(*sys.argv[1:]))
    except Exception:
        traceback.print_exc(limit=0)
        sys.exit(_FAILED)
