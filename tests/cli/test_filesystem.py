"""kestrel:// through fsspec, on a running cluster."""

import io
import multiprocessing
import os
import pickle
from datetime import UTC, datetime, timedelta
from uuid import uuid4

import fsspec
import pytest

from kestrel.model.errors import ServiceUnavailable

CLUSTER = {
    "grid": """
    [stores.NEAR]
    attributes = { site = "here" }
    [stores.FAR]
    attributes = { site = "there" }
    [stores.EMPTY]
    [accounts.root]
    scopes = ["demo"]
    quotas = { "*" = "1TB" }
    """
}
DATA = os.urandom(300_000)


@pytest.fixture
def fs(cluster, monkeypatch):
    monkeypatch.setenv("KESTREL_DIR", str(cluster.dir))
    return fsspec.filesystem("kestrel", site="here", skip_instance_cache=True)


@pytest.fixture
def name(cluster, tmp_path):
    """Of a file at both stores. Its dataset has that name with #d, and also the empty file sub/NAME."""
    (tmp_path / (name := uuid4().hex)).write_bytes(DATA)
    (tmp_path / "sub").mkdir()
    (tmp_path / "sub" / name).touch()
    cluster.client.upload(tmp_path, to="NEAR", dataset=f"demo:{name}#d")
    cluster.client.wait(cluster.client.add_rule(f"demo:{name}#d", where="FAR").id)
    return name


def at(cluster, store, name):
    [path] = [one for one in cluster.store_files(store) if name in one.name and one.stat().st_size]
    return path


def is_reported(cluster, name):
    return cluster.wait_until(lambda: "damaged in a download" in cluster.cli("history", f"demo:{name}").stdout)


def test_a_dataset_is_a_folder_of_its_files(fs, name):
    folder = f"demo/{name}#d"
    assert fs.isdir(f"kestrel://{folder}") and fs.size(f"demo/{name}") == len(DATA)
    assert fs.cat(f"kestrel://{folder}/*") == {f"{folder}/demo~{name}": DATA, f"{folder}/demo~sub~{name}": b""}
    with fsspec.open_files(f"kestrel://{folder}/*sub*") as [opened]:
        assert opened.read() == fs.cat_file(f"demo/sub/{name}") == b""
    assert pickle.loads(pickle.dumps(fs)).cat_file(f"demo/{name}", -10) == DATA[-10:]


def test_any_part_is_read(fs, name):
    path, spans = f"demo/{name}", [(0, 1), (5, 200_000), (299_999, 10**9), (7, 7), (None, -1), (10**9, None)]
    starts, ends = map(list, zip(*spans, strict=True))
    assert fs.cat_ranges([path] * len(spans), starts, ends) == [DATA[start:end] for start, end in spans]
    with fs.open(path, block_size=1000) as file:
        file.seek(250_000)
        assert (file.read(10), file.seek(3), file.read()) == (DATA[250_000:250_010], 3, DATA[3:])


def test_what_cannot_be_done_is_refused_as_python_does(fs, name):
    assert not fs.exists("demo/absent") and not fs.exists("demo/no name")
    with pytest.raises(FileNotFoundError):
        fs.open("demo/absent")
    with pytest.raises(IsADirectoryError):
        fs.open(f"demo/{name}#d")
    with pytest.raises(OSError, match="only reads"):
        fs.open("demo/new", "wb")
    with pytest.raises(ValueError, match="SCOPE/NAME"):
        fs.ls("demo")
    with pytest.raises(OSError, match="no available replica among"):
        fsspec.filesystem("kestrel", where="EMPTY").cat_file(f"demo/{name}")


def test_a_read_goes_on_at_another_copy_and_reports_the_one_that_went(cluster, fs, name):
    with fs.open(f"demo/{name}", block_size=1000) as file:
        assert file.read(5000) == DATA[:5000]
        at(cluster, "NEAR", name).unlink()
        assert file.read() == DATA[5000:]
    assert is_reported(cluster, name)


def test_a_url_that_has_expired_is_renewed(cluster, fs, name):
    with fs.open(f"demo/{name}", block_size=1000) as file:
        for source in fs._copies(file._did).sources:
            source.url = source.url[:-8] + "A" * 8  # A store refuses it just as one that has expired.
        assert file.read(5000) == DATA[:5000]
    assert not fs._reader.reported


@pytest.mark.parametrize("how", ["whole", "in order"])
def test_damaged_bytes_are_noticed_and_reported(cluster, fs, name, how):
    with at(cluster, "NEAR", name).open("r+b") as copy:
        copy.write(bytes([DATA[0] ^ 1]))
    if how == "in order":
        with fs.open(f"demo/{name}", block_size=50_000) as file, pytest.raises(OSError, match="damaged at NEAR"):
            while file.read(10_000):
                pass
    assert fs.cat_file(f"demo/{name}") == DATA and is_reported(cluster, name)


def test_a_file_that_was_read_and_has_been_erased_no_longer_exists(cluster, fs, name, monkeypatch):
    assert fs.cat_file(f"demo/{name}") == DATA
    cluster.cli("settings", "set", "erasure.window=1s")
    cluster.cli("erase", f"demo:{name}#d", "--yes")
    cluster.wait_until(lambda: not fsspec.filesystem("kestrel", skip_instance_cache=True).exists(f"demo/{name}"))
    monkeypatch.setattr("kestrel.client.filesystem.FRESH_FOR", 0)
    assert not fs.exists(f"demo/{name}")


def test_a_forked_worker_has_its_own_connections_threads_and_locks(fs, name):
    def work():
        assert not set(map(id, fs._reader._stores._handles.own.values())) & inherited
        fs._slot.cache_clear()  # So it asks the API too.
        assert fs.cat_ranges([path], [10], [20], on_error="raise") == [fs.cat_file(path, 10, 20)] == [DATA[10:20]]

    path = f"demo/{name}"
    assert fs.cat_ranges([path], [0], [5]) == [fs.cat_file(path, 0, 5)]
    inherited = set(map(id, fs._reader._stores._handles.own.values()))
    with fs._api._logging_in.own:  # As when another thread signs in just then.
        (worker := multiprocessing.get_context("fork").Process(target=work, daemon=True)).start()
    worker.join(120)
    assert inherited and worker.exitcode == 0 and fs.cat_file(path, 5, 9) == DATA[5:9]


def test_an_open_file_is_pickled_and_cached_in_blocks(fs, name):
    with fs.open(f"demo/{name}") as file:
        assert pickle.loads(pickle.dumps(file)).read() == DATA
    with fsspec.open(f"blockcache::kestrel://demo/{name}") as file:
        assert file.read(10) == DATA[:10]


def test_get_delivers_only_checked_bytes(cluster, fs, name, tmp_path, monkeypatch):
    def damage(store):
        with at(cluster, store, name).open("r+b") as copy:
            copy.write(bytes([DATA[0] ^ 1]))

    monkeypatch.setattr(fs, "blocksize", 1000)
    monkeypatch.setattr(fs._reader, "report", list)  # Or the copies would be mended.
    damage("NEAR")
    fs.get_file(f"demo/{name}", local := tmp_path / "got" / "file", block_size=1000)
    fs.get_file(f"demo/{name}", stream := io.BytesIO())
    assert local.read_bytes() == stream.getvalue() == DATA
    damage("FAR")
    with pytest.raises(OSError, match="wrong bytes"):
        fs.get(f"demo/{name}", str(local))
    assert [one.read_bytes() for one in local.parent.iterdir()] == [DATA]


def test_get_writes_through_a_link_or_a_pipe_and_leaves_it_there(fs, name, tmp_path):
    (link := tmp_path / "link").symlink_to(target := tmp_path / "target")
    fs.get(f"demo/{name}", str(link))
    assert link.is_symlink() and target.read_bytes() == DATA
    os.mkfifo(pipe := tmp_path / "pipe")
    with open(os.open(pipe, os.O_RDONLY | os.O_NONBLOCK), "rb"):
        fs.get(f"demo/sub/{name}", str(pipe))
    assert pipe.is_fifo()


@pytest.mark.parametrize("question", ["exists", "lexists", "isfile", "isdir", "glob", "find", "size"])
def test_no_answer_is_not_an_absence(fs, name, monkeypatch, question):
    def away(*_):
        raise ServiceUnavailable("The API is away.")

    monkeypatch.setattr(fs._api, "get", away)
    with pytest.raises(ServiceUnavailable):
        getattr(fs, question)(f"demo/{name}")


def test_a_file_has_a_date_and_no_change_reports_success(fs, name):
    path = f"demo/{name}"
    assert abs(fs.modified(path) - datetime.now(UTC)) < timedelta(hours=1)
    assert fs.modified(path) == fs.created(path)
    for change in fs.mkdir, fs.makedirs, fs.mkdirs, fs.rmdir, fs.rm, fs.touch:
        with pytest.raises(OSError, match="only reads"):
            change(path)


def test_a_file_that_is_no_data_is_known_by_its_first_letter(cluster, fs, tmp_path):
    (folder := tmp_path / "table").mkdir()
    for base in "_metadata", "part_0":
        (folder / base).write_text(base)
    cluster.client.upload(tmp_path, to="NEAR", dataset="demo:tables")
    assert fs.cat("demo/tables/*") == {
        "demo/tables/_demo~table~_metadata": b"_metadata",
        "demo/tables/demo~table~part_0": b"part_0",
    }
