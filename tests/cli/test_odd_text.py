"""Text that is empty, is not UTF-8, or would command the terminal."""

import json
import os

import pytest

NOT_UTF8 = os.fsdecode(b"caf\xe9")
FORGERY = "fine\nowner = root\u202e\x1b[2J\x9b2J\u2028"


@pytest.mark.parametrize(
    ("typed", "told"),
    [
        (["store", "show", ""], "cannot be empty"),
        (["store", "test", ""], "cannot be empty"),
        (["store", "show", NOT_UTF8], "not UTF-8"),
        (["store", "list", "--where", NOT_UTF8], "not UTF-8"),
        (["metadata", "set", "demo:a", f"place={NOT_UTF8}"], "not UTF-8"),
    ],
)
def test_it_is_refused_in_words(cluster, typed, told):
    result = cluster.cli(*typed, check=False)
    assert result.returncode in (1, 2)
    assert told in result.stderr
    assert "Traceback" not in result.stderr


def test_another_users_text_stays_on_its_line(cluster):
    cluster.client.create_dataset("demo:forged")
    cluster.cli("metadata", "set", "demo:forged", f"note={FORGERY}")
    [line] = cluster.cli("metadata", "show", "demo:forged").stdout.splitlines()
    assert line.isprintable()
    printed = cluster.cli("metadata", "show", "demo:forged", "--json").stdout
    assert printed.replace("\n", "").isprintable()
    assert json.loads(printed) == {"note": FORGERY}
    assert cluster.cli("history", "demo:forged").stdout.replace("\n", "").isprintable()


def test_a_download_fetches_the_rest_and_names_what_is_unknown(cluster, run):
    cluster.client.upload([run.folder], to="GENEVA_DISK", dataset=run.did)
    result = cluster.cli("download", "nowhere:absent", run.did, "--to", run.out, "--json", check=False)
    assert result.returncode == 1
    done = json.loads(result.stdout)
    assert (done["downloaded"], list(done["failed"])) == (len(run.contents), ["nowhere:absent"])
