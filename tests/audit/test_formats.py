"""The dumps that sites really produce, and as people save them."""

import bz2
import gzip
import lzma
from contextlib import closing
from datetime import UTC, datetime, timedelta

import duckdb
import pytest

from kestrel.daemons.auditor import comparing, reading
from kestrel.daemons.auditor.reading import DumpReader
from kestrel.decisions.stores.dump_times import taken_between
from kestrel.model.errors import InvalidObject

FILES = [("a/b/one.root", 9, 0x0A1B2C3D), ("a/two", 12345678, 0x12345678), ("a/c/three.root", 0, 1)]
WHEN = "2026-01-02 03:04:05"


def lines(form, head="", tail=""):
    return head + "".join(form.format(*file) + "\n" for file in FILES) + tail


XML = lines(
    '<entry name="/{}"><size>{}</size><dCache:location>p1</dCache:location><checksum>AD:{:08x}</checksum></entry>',
    '<?xml version="1.0"?>\n<dump recorded="2026-01-02T03:04:05Z"><entry-set>',
    "</entry-set></dump>",
)
# The text, and how many of path, size and checksum it has.
FORMS = {
    "plain": (lines("{}"), 1),
    "absolute": (lines("/{}", tail="/a/b/\n"), 1),
    "find": (lines("./{}"), 1),
    "urls": (lines("davs://se.example.org:443//{}"), 1),
    "heading": (lines('  "{}" ', "Path\n\n"), 1),
    "wlcg": (lines("/{} | {} | 1392079559 | {:08x}"), 3),
    "wlcg without checksums": (lines("/{}|{}|1392079559.25|N/A"), 2),
    "storm": (lines("/{}|{}|1392079559|{:x}"), 3),
    "stand-in": (lines("/{}\t{}\t{:08x}", "# taken-at: 2027-01-05T12:00:00Z\n"), 3),
    "spreadsheet": (lines('{2:08X};"{0}";{1}', "Dump of today\n\nAdler32;PATH;Size\n", ";;\n"), 3),
    "commas": (lines("{},{},0x{:08x}"), 3),
    "spaces": (lines("{}   {}  adler32:{:08x}"), 3),
    "eos": (lines("path=/{} size={} ctime=1392079559.1 checksum={:08x}"), 3),
    "xrdfs": (lines(f"-rw- {WHEN} {{1:10}} /{{0}}", f"dr-x {WHEN} 4096 /a/b\n"), 2),
    "xrdfs with owners": (lines(f"-rw-r--r-- ada hep {{1}} {WHEN} /{{0}}", f"drwxr-xr-x ada hep 60 {WHEN} /a\n"), 2),
    "lustre": (lines(f"/{{}} {{}} {WHEN}.123456789"), 2),
    "xml": (XML, 3),
    "md5sum": (lines("{2:032x}  ./{0}"), 1),
    "sha256sum of binaries": (lines("{2:064x} */{0}"), 1),
    "md5sum --tag": (lines("MD5 (/{0}) = {2:032x}"), 1),
}
SAVINGS = {
    "as it is": lambda data: data,
    "on Windows": lambda data: b"\xef\xbb\xbf" + data.replace(b"\n", b"\r\n").rstrip(),
    "gzip": lambda data: gzip.compress(data[:20]) + gzip.compress(data[20:]),
    "bzip2": bz2.compress,
    "xz": lzma.compress,
}


def read(folder, data):
    (folder / "dump").write_bytes(data)
    reader = DumpReader(folder / "dump")
    (folder / "lines").write_bytes(b"".join(reader.blocks()))
    rows = duckdb.connect().execute(reader.rows(at_start=True), {"lines": str(folder / "lines")}).fetchall()
    return [row for row in rows if row[0]]


@pytest.mark.parametrize("form", FORMS)
def test_every_form_gives_the_same_files(tmp_path, form):
    text, known = FORMS[form]
    for name, save in SAVINGS.items():
        assert read(tmp_path, save(text.encode())) == [(*file[:known], None, None)[:3] for file in FILES], name


@pytest.mark.parametrize("size", ["1.241", "1,241", "1.241E+03"])
def test_a_size_that_a_spreadsheet_has_spoilt_is_unknown(tmp_path, size):
    assert read(tmp_path, f"a/b|{size}|1392079559|0a1b2c3d".encode()) == [("a/b", None, 0x0A1B2C3D)]


@pytest.mark.parametrize("heading", ["path,size,adler32\n", ""])
def test_a_quoted_value_may_hold_the_delimiter(tmp_path, heading):
    data = heading + '"a/b,c",9,0a1b2c3d\n' + lines("{},{},{:08x}") + 'a/d,"1,048,576",0a1b2c3d\n'
    assert read(tmp_path, data.encode()) == [("a/b,c", 9, 0x0A1B2C3D), *FILES, ("a/d", None, 0x0A1B2C3D)]


@pytest.mark.parametrize("folders", [2, 20_000])
@pytest.mark.parametrize(
    ("folder", "file"), [("a/some/folder/", "{0}|{1}"), (f"drwx {WHEN} 4096 /a/folder", f"-rw- {WHEN} {{1}} /{{0}}")]
)
def test_folders_before_the_files_do_not_decide_the_layout(tmp_path, folders, folder, file):
    assert read(tmp_path, lines(file, f"{folder}\n" * folders).encode()) == [(*one[:2], None) for one in FILES]


def test_odd_lines_spoil_no_others(tmp_path):
    data = b'a/with space.root\na/\xff\xfe\na/"quoted\na/x\x01y\na/comma,s\n' + lines("{}").encode()
    found = {path for path, *_ in read(tmp_path, data)}
    assert found >= {"a/with space.root", "a/comma,s", *(path for path, *_ in FILES)}


@pytest.mark.parametrize(
    ("data", "cause"),
    [(lines("{}").encode("utf-16"), "UTF-16"), (XML[:-30].encode(), "cut short"), (b"BZh9 nonsense", "damaged")],
)
def test_what_cannot_be_read_is_refused_with_its_cause(tmp_path, data, cause):
    with pytest.raises(InvalidObject, match=cause):
        read(tmp_path, data)


def test_no_line_is_lost_or_cut_between_chunks(tmp_path, monkeypatch):
    monkeypatch.setattr(reading, "BLOCK", 101)
    monkeypatch.setattr(comparing, "CHUNK", 5000)
    paths = [f"s/{number}/f{number}" for number in range(1000)]
    (tmp_path / "dump").write_text("path,size\r\n" + "".join(f"/site/{path},1\r\n" for path in paths))
    (tmp_path / "none.csv").touch()
    with closing(comparing.Comparison(tmp_path)) as comparison:
        comparison.add_dump(DumpReader(tmp_path / "dump"), "site/")
        comparison.add_replicas(tmp_path / "none.csv")
        assert comparison.compare().files == len(paths)
        assert sorted(path for page in comparison.unlisted() for path in page) == sorted(paths)


NOW = datetime(2027, 1, 5, tzinfo=UTC)
THEN = datetime(2026, 1, 2, 3, 4, 5, tzinfo=UTC)
DAY = THEN.replace(hour=0, minute=0, second=0)


def hours(count):
    return timedelta(hours=count)


@pytest.mark.parametrize(
    ("stated", "head", "name", "span"),
    [
        (THEN, "", "dump_20200101", (THEN, THEN)),
        (None, XML, "", (THEN, THEN)),
        (None, XML.replace("05Z", "05"), "", (THEN - hours(14), THEN + hours(12))),
        (THEN + hours(100), XML, "", (THEN, THEN + hours(100))),
        (None, "", f"DumpFile_02-01-2026.{THEN.timestamp():.0f}.txt", (THEN, THEN)),
        (None, "", "dump_20260102.gz", (DAY - hours(14), DAY + hours(36))),
        (None, "", "eos_files_2026-01-02-03-04-05.txt.gz", (THEN - hours(14), THEN + hours(12))),
        (None, "", "dump_20270105", (NOW - hours(14), NOW)),
    ],
)
def test_an_uncertain_time_becomes_a_span(stated, head, name, span):
    assert taken_between(stated, head, name, NOW) == span


@pytest.mark.parametrize("name", ["files.txt", "dump_02-01-2026", "dump_20261345"])
def test_a_dump_of_unknown_age_is_refused(name):
    with pytest.raises(InvalidObject, match="--taken-at"):
        taken_between(None, "a/b\n", name, NOW)


@pytest.mark.parametrize("listed", [True, False])
async def test_the_sites_prefix_is_found(rig, audit, listed):
    if listed:
        await rig.upload("good", "A")
    rig.sites["A"].plant("t/stray", b"junk")
    for prefix in ("", "/data/", "/pnfs/example.org/data/atlas/", "root://se:1094//eos/t/"):
        dump = await audit.judge("A", "".join(f"{prefix}{path}\n" for path in audit.paths("A")).encode())
        assert (dump.files, dump.unlisted, await audit.dark()) == (1 + listed, 1, {"t/stray": "sighted"})


async def test_a_column_before_the_paths_is_not_taken_for_their_prefix(rig, audit):
    for name in ("one", "two", "three"):
        await rig.upload(name, "A")
    listing = "".join(f"md5-{number}=/{path}\n" for number, path in enumerate(audit.paths("A")))
    dump = await audit.judge("A", listing.encode())
    assert dump.state == "refused" and "other text before its path" in dump.note
    listing = "".join(f"{number:032x}  /data/{path}\n" for number, path in enumerate(audit.paths("A")))
    assert (await audit.judge("A", listing.encode())).files == 3


async def test_a_prefix_that_fits_no_line_is_refused(rig, audit):
    await rig.upload("good", "A")
    dump = await audit.judge("A", prefix="/pnfs/x")
    assert dump.state == "refused" and "No path starts with /pnfs/x/" in dump.note and "good" in dump.note
