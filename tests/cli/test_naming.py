import os
from pathlib import Path, PurePosixPath

import pytest
from hypothesis import given
from hypothesis import strategies as st

from kestrel.client.naming import local_paths, name_files
from kestrel.model.errors import InvalidObject
from kestrel.model.names import Did


def make(folder, *names):
    for name in names:
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(os.fsencode(name))


def names(*paths, **options):
    return sorted(did.name for did in name_files(paths, "demo", **options).files)


def test_files_are_named_by_their_paths_within_the_folder(tmp_path):
    make(tmp_path, "run/a", "run/day1/b", "run/day1/.notes", "run/.DS_Store", "c")
    assert names(tmp_path / "run", tmp_path / "c") == ["a", "c", "day1/b"]
    assert names(tmp_path / "run", prefix="r7/", hidden=True) == ["r7/.DS_Store", "r7/a", "r7/day1/.notes", "r7/day1/b"]


def test_what_is_left_out_is_reported(tmp_path):
    make(tmp_path, "a", ".git/config", "day1/.notes")
    assert name_files([tmp_path], "demo").left_out == [tmp_path / ".git", tmp_path / "day1/.notes"]


def test_a_file_given_twice_is_one_file(tmp_path):
    make(tmp_path, "a")
    assert names(tmp_path, tmp_path / "a") == ["a"]


def test_two_files_that_would_share_a_name_are_refused(tmp_path):
    make(tmp_path, "one/a", "two/a")
    with pytest.raises(InvalidObject, match=r"one/a and .*two/a would both be named demo:a"):
        names(tmp_path / "one", tmp_path / "two")


def test_every_odd_name_is_reported_at_once(tmp_path):
    make(tmp_path, "good", "run 7.dat", "données.dat", os.fsdecode(b"latin\xe9"))
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "dangling").symlink_to("nowhere")
    with pytest.raises(InvalidObject) as refusal:
        names(tmp_path)
    assert refusal.value.details == {"problems": 5}
    for part in ("'run 7.dat' is not a valid name", "données.dat", "pipe is not an ordinary file.", "leads nowhere"):
        assert part in refusal.value.message
    assert refusal.value.message.count("--rename") == 1


def test_links_are_followed_but_not_in_circles(tmp_path):
    make(tmp_path, "real/a", "run/b")
    (tmp_path / "run/linked").symlink_to(tmp_path / "real")
    assert names(tmp_path / "run") == ["b", "linked/a"]
    (tmp_path / "real/back").symlink_to(tmp_path / "run")
    with pytest.raises(InvalidObject, match="leads back into a folder"):
        names(tmp_path / "run")


def test_ordinary_names_become_ordinary_paths():
    assert list(local_paths([Did("s", "a"), Did("s", "day1/b"), Did("s", "/store/c")]).values()) == [
        "a",
        "day1/b",
        "store/c",
    ]


@given(st.sets(st.builds(Did, st.sampled_from("st"), st.from_regex(r"[a/][a./]{0,5}", fullmatch=True)), max_size=12))
def test_any_names_get_different_paths_inside_the_folder(dids):
    paths = list(local_paths(dids).values())
    assert len(set(paths)) == len(dids)
    for path in paths:
        assert {"", ".", ".."}.isdisjoint(path.split("/"))
        assert set(paths).isdisjoint(map(str, PurePosixPath(path).parents))


def test_a_circle_of_links_is_reported_with_the_other_problems(tmp_path):
    make(tmp_path, "day1/a b")
    (tmp_path / "day1/up").symlink_to("..")
    with pytest.raises(InvalidObject, match=r"(?s)'day1/a b' is not a valid name.*day1/up leads back"):
        names(tmp_path)


def test_an_unfit_prefix_is_not_blamed_on_the_files(tmp_path):
    make(tmp_path, "a")
    with pytest.raises(InvalidObject, match="the prefix 'run 8/' is not a valid name"):
        names(tmp_path, prefix="run 8/", rename=True)


def test_patterns_exclude_by_base_name_or_by_path(tmp_path):
    make(tmp_path, "a", "a~", "day1/b", "day1/b~", "day1/tmp/c", "day2/b", "day2/tmpfile")
    (tmp_path / "day1/up").symlink_to("..")
    found = name_files([tmp_path], "demo", exclude=["*~", "tmp/", "up", "./day2/b"])
    assert [did.name for did in found.files] == ["a", "day1/b", "day2/tmpfile"]
    assert found.excluded == [tmp_path / name for name in ("a~", "day1/b~", "day1/tmp", "day1/up", "day2/b")]


def test_unfit_names_are_made_to_fit_on_request(tmp_path):
    fitted = {
        "Notes de réunion.txt": "Notes_de_reunion.txt",
        "mac/re\u0301union": "mac/reunion",
        "E=13.6TeV/12:00.dat": "E_13.6TeV/12_00.dat",
        "_SUCCESS": "x_SUCCESS",
        os.fsdecode(b"latin\xe9"): "latin_",
    }
    make(tmp_path, "day1/_good", *fitted)
    found = name_files([tmp_path], "demo", rename=True)
    assert found.renamed == {Did("demo", new): tmp_path / old for old, new in fitted.items()}
    assert found.files == found.renamed | {Did("demo", "day1/_good"): tmp_path / "day1/_good"}


@pytest.mark.parametrize("rival", ["a+b", "a_b"])
def test_renaming_never_merges_two_files(tmp_path, rival):
    make(tmp_path, "a b", rival)
    with pytest.raises(InvalidObject, match=r"would both be named demo:a_b\. Rename one yourself"):
        names(tmp_path, rename=True)


def test_files_that_are_given_one_by_one_can_be_excluded_and_are_never_hidden(tmp_path):
    make(tmp_path, "a", "a.log", ".b")
    assert names(*tmp_path.iterdir(), prefix="r/", exclude=["*.log"]) == ["r/.b", "r/a"]


def test_a_path_is_excluded_as_the_shell_completes_it(tmp_path, monkeypatch):
    make(tmp_path, "run/a", "run/private/b", "run/day1/c", "run/day1/private/d")
    monkeypatch.chdir(tmp_path)
    assert names(Path("run"), exclude=["run/private/", str(tmp_path / "run/day1/c")]) == ["a", "day1/private/d"]
