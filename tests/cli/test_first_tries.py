"""What people type before they have read the manual, and what they are told."""

import pytest

from kestrel.cli import progress


@pytest.fixture
def did(cluster, run):
    assert not cluster.client.upload([run.folder], to="GENEVA_DISK", dataset=run.did).failed
    return run.did


@pytest.mark.parametrize(
    ("typed", "told"),
    [
        ("help upload", "Did you mean kestrel --help?"),
        ("ls", "Did you mean kestrel dataset list?"),
        ("uplaod", "Did you mean upload?"),
        ("rule rm 1234", "Did you mean remove?"),
        ("rule create demo:a", "Did you mean add?"),
        ("dataset delete demo:a", "Did you mean kestrel erase?"),
        ("replica where", "There are: bad, list, suspect, token, urls."),
        ("store show GENEVA", "Did you mean GENEVA_DISK or GENEVA_TAPE?"),
        ("dataset list run7", "To see the scopes: kestrel scope list"),
        ("rule wait demo:run7", "kestrel rule list demo:run7"),
    ],
)
def test_a_slip_is_answered_with_the_way_on(cluster, typed, told):
    result = cluster.cli(*typed.split(), check=False)
    assert result.returncode in (1, 2)
    assert told in result.stderr


def test_a_sentence_needs_no_quotes(cluster, did):
    made = cluster.json("rule", "add", did, "two", "copies", "on", "tape,", "for", "3", "days")
    assert sorted(made["stores"]) == ["CHICAGO_TAPE", "GENEVA_TAPE"]
    assert cluster.json("rule", "update", made["id"], "one", "in", "Lyon")["stores"] == ["LYON_DISK"]


def test_a_search_for_a_file_says_how_to_find_files(cluster, did):
    assert "--type file" in cluster.cli("search", f"{did}-a").stdout
    assert f"{did}-a" in cluster.cli("search", f"{did}-a", "--type", "file").stdout


def test_a_search_with_two_equals_signs_is_refused(cluster):
    assert "is not a condition" in cluster.cli("search", "demo", "energy==13", check=False).stderr


def test_erasing_says_that_spare_copies_do_not_wait(cluster, did):
    assert "Copies that no other rule wants go now" in cluster.cli("erase", did, "--yes").stdout


@pytest.mark.parametrize(
    ("text", "told"),
    [
        ("did,path,bytes,adler32\n", "no files below it"),
        ("Run 7\npath;size\na;1\n", "line 2 of the manifest has no column adler32"),
    ],
)
def test_an_incomplete_manifest_is_refused_with_its_cause(cluster, run, tmp_path, text, told):
    (manifest := tmp_path / "manifest.csv").write_text(text)
    assert told in cluster.cli("register", manifest, "--at", "LYON_DISK", "--dataset", run.did, check=False).stderr
    assert cluster.json("dataset", "show", run.did, check=False)["error"] == "DataIdentifierNotFound"


def test_work_that_is_stuck_shows_no_time_left(monkeypatch, capsys):
    monkeypatch.setattr(progress, "LOG_EVERY", 0)
    with progress.Progress("Verified", 10, 1000) as line:
        line.reach(0, 0)
        line.reach(5, 500)
        line.note = "STUCK: TOKYO_DISK is down"
        line.reach(5, 500)
    _, moving, stuck = capsys.readouterr().err.splitlines()
    assert ("left" in moving, "left" in stuck) == (True, False)


def test_a_rule_that_is_waited_for_may_be_stated_again_but_not_with_other_terms(cluster, did):
    words = ["rule", "add", did, "--where", "LYON_DISK", "--wait", "--lifetime"]
    assert cluster.json(*words, "14d")["id"] == cluster.json(*words, "14d")["id"]
    assert cluster.cli(*words, "15d", check=False).returncode == 1
