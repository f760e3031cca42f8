"""A restore to a moment at which a transaction was prepared, shortly before a failover."""

from kestrel.decisions.nodes import backups
from kestrel.launcher.archive import fetching


def test_a_segment_in_which_timelines_ended_is_also_given_under_their_names(tmp_path, monkeypatch):
    history = [(1, 0), (2, 5 * backups.SEGMENT + 99), (10, 6 * backups.SEGMENT + 99), (11, 6 * backups.SEGMENT + 999)]
    monkeypatch.chdir(tmp_path)
    for folder in fetching.TAIL, "pg_wal":
        (tmp_path / folder).mkdir()
    for name, text in backups.history_files(history).items():
        (tmp_path / fetching.TAIL / name).write_text(text)
    for number in 6, 7:
        (tmp_path / fetching.TAIL / (name := backups.segment_name(history, number))).write_bytes(bytes([number]))
        assert fetching.fetch("archive", "zstd", "true", name, "fetched") == 0
    given = {file.name: file.read_bytes() for file in (tmp_path / "pg_wal").iterdir()}
    assert given == {"000000020000000000000006": b"\6", "0000000A0000000000000006": b"\6"}
