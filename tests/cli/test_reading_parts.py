"""Parts of a file, from scripted stores. No checksum covers them."""

import io
from types import SimpleNamespace

import pytest

from kestrel.client import reading
from kestrel.client.profile import Profile
from kestrel.client.reading import Piece, Reader, Source
from kestrel.client.stores import CHUNK, OtherSize, Span, Stores
from tests.cli.test_transport import server  # noqa: F401


def whole_with_length(content, _):
    return b"HTTP/1.1 200 X\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (len(content), content)


def whole_with_no_length(content, _):
    return b"HTTP/1.1 200 X\r\nConnection: close\r\n\r\n" + content


def range_with_no_size(content, span):
    part = content[span.start : span.stop]
    said = b"bytes %d-%d/*" % (span.start, span.start + len(part) - 1)
    return b"HTTP/1.1 206 X\r\nConnection: close\r\nContent-Range: %s\r\n\r\n%s" % (said, part)


@pytest.mark.parametrize("answer", [whole_with_length, whole_with_no_length, range_with_no_size])
@pytest.mark.parametrize("size", [9, 10, 11])
def test_no_byte_is_taken_from_a_file_of_another_size(server, answer, size):  # noqa: F811
    content, wanted, into = bytes(range(size)), Span(2, 5), io.BytesIO()
    server.script = [answer(content, span) for span in (wanted, Span(9, 11), wanted)]
    if size == 10:
        Stores(None).get(server.url, into, 10, int, 5, wanted)
    else:
        with pytest.raises(OtherSize):
            Stores(None).get(server.url, into, 10, int, 5, wanted)
    assert into.getvalue() == (content[2:5] if size == 10 else b"")


def test_an_interrupt_while_bytes_are_written_ends_the_read(server):  # noqa: F811
    class Interrupted(io.BytesIO):
        def write(self, chunk):
            super().write(chunk)
            raise KeyboardInterrupt

    server.script = [whole_with_length(bytes(3 * CHUNK), None)]
    with pytest.raises(KeyboardInterrupt):
        Stores(None).get(server.url, into := Interrupted(), 3 * CHUNK, int, 5)
    assert into.tell() < 2 * CHUNK


@pytest.mark.parametrize(("seconds", "asked"), [(3, "AABBB"), (0.4, "AAAAA")])
def test_short_reads_leave_a_store_that_crawls(monkeypatch, seconds, asked):
    def get(url, into, *_):
        seen.append(url)
        clock.append(clock[-1] + (seconds if url == "A" else 0.01))
        into.write(bytes(100_000))

    seen, clock = [], [0.0]
    monkeypatch.setattr(reading, "time", SimpleNamespace(monotonic=lambda: clock[-1]))
    reader = Reader(SimpleNamespace(profile=Profile(("https://unused",))), where=None, site=None)
    monkeypatch.setattr(reader._stores, "get", get)
    for _ in asked:
        piece = Piece(10**9, io.BytesIO(), int, lambda _: True, 0, 100_000)
        assert reader.read(piece, [Source(name, False, name) for name in "AB"]).done
    assert "".join(seen) == asked
