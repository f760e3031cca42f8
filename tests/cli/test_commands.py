"""The other commands of daily work, on a running cluster."""

import json
import os
import re
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from tests.support.stored import name_first


@pytest.fixture
def uploaded(cluster, run):
    assert not cluster.client.upload([run.folder], to="GENEVA_DISK", dataset=run.did).failed
    return run


def test_a_rule_from_dry_run_to_removal(cluster, uploaded):
    did, size = uploaded.did, sum(map(len, uploaded.contents.values()))
    wish = ("rule", "add", did, "--copies", 2, "--where", "type=disk&continent=asia")
    plan = cluster.json(*wish, "--dry-run")
    assert (sorted(plan["stores"]), plan["bytes_to_move"]) == (["MUMBAI_DISK", "TOKYO_DISK"], 2 * size)
    assert len(cluster.json("rule", "list", did)) == 1
    made = cluster.json(*wish, "--lifetime", "180d", "--comment", "\x1b[2Jmine", "--wait")
    assert (made["state"], made["ok"]) == ("OK", 24)
    shown = cluster.cli("rule", "show", made["id"][:8]).stdout
    assert "in 180 d" in shown
    assert r"\x1b[2Jmine" in shown
    assert cluster.cli("replica", "list", did).stdout.count("GENEVA_DISK, MUMBAI_DISK, TOKYO_DISK") == 12
    assert cluster.cli("replica", "list", did, "demo:typo", check=False).returncode == 1
    cluster.cli("rule", "remove", made["id"], "--dry-run")
    assert made["id"][:12] in cluster.cli("rule", "list").stdout
    cluster.cli("rule", "remove", made["id"][:8])
    assert cluster.json("rule", "show", made["id"], check=False)["error"] == "RuleNotFound"


def test_waiting_in_vain_says_try_again(cluster, uploaded):
    with cluster.faulty("SAOPAULO_DISK", "down"):
        wish = ("rule", "add", uploaded.did, "--where", "SAOPAULO_DISK", "--wait", "--timeout", "0.3s", "--json")
        result = cluster.cli(*wish, check=False)
    assert result.returncode == 75
    assert cluster.json("rule", "wait", json.loads(result.stdout)["id"])["state"] == "OK"


@pytest.mark.parametrize(("left", "minutes"), [("5 minutes", 40), ("90 minutes", 90)])
def test_a_repeated_sentence_renews_each_clause_and_cuts_none(cluster, uploaded, left, minutes):
    cluster.cli("dataset", "create", did := f"{uploaded.did}.clauses{minutes}")
    sentence = "one copy at TOKYO_DISK for {}, one copy at LYON_DISK"
    rule = cluster.json(*(wish := ("rule", "add", did, sentence.format("40 minutes"), "--wait")))["id"]
    cluster.client.put(f"/v1/rules/{rule}", {"sentence": sentence.format(left)})
    assert cluster.json(*wish)["id"] == rule
    shown = cluster.client.get(f"/rules/{rule}")
    [end] = re.findall(r"until (\S+ \d\d:\d\d)", shown["wish"])
    lasts = datetime.fromisoformat(end).replace(tzinfo=UTC) - datetime.now(UTC)
    assert minutes - 3 < lasts / timedelta(minutes=1) < minutes + 1 and not shown["expires_at"]


def test_a_repeated_rule_lasts_as_long_as_the_repeat_asks_and_is_never_cut(cluster, uploaded):
    cluster.cli("dataset", "create", did := f"{uploaded.did}.input")
    wish = ("rule", "add", did, "--where", "LYON_DISK", "--lifetime", "14d", "--wait")
    rule = cluster.json(*wish)["id"]
    for left, days in ("1h", 14), ("30d", 30):
        cluster.client.put(f"/v1/rules/{rule}", {"lifetime": left})
        assert cluster.json(*wish)["id"] == rule
        assert round((cluster.client.rule(rule).expires_at - datetime.now(UTC)) / timedelta(days=1)) == days


def test_a_stuck_rule_names_its_store_once(cluster, uploaded):
    with cluster.faulty("LYON_DISK", "down"):
        rule = cluster.json("rule", "add", uploaded.did, "--where", "LYON_DISK")["id"]
        cluster.wait_until(lambda: "LYON_DISK is down" in cluster.cli("rule", "explain", rule, check=False).stdout)
        assert "down: LYON_DISK:" not in cluster.cli("rule", "explain", rule, check=False).stdout
    cluster.cli("rule", "wait", rule)


def test_a_lifetime_is_said_back_as_it_was_understood(cluster, uploaded):
    wish = ("rule", "add", uploaded.did, "--where", "CHICAGO_DISK", "--lifetime", "6months", "--dry-run")
    assert "for 180 d." in cluster.cli(*wish).stdout


def test_a_dataset_shows_its_erasure_and_its_name_stays_taken(cluster, uploaded, tmp_path):
    did = f"{uploaded.did}.doomed"
    cluster.cli("dataset", "create", did)
    assert "erased" not in cluster.cli("dataset", "show", did).stdout
    cluster.cli("dataset", "lifetime", did, "1d")
    assert "It is to be erased" in cluster.cli("dataset", "show", did).stdout
    cluster.cli("settings", "set", "erasure.window=1s")
    cluster.cli("erase", did, "--yes")
    cluster.wait_until(lambda: cluster.cli("dataset", "show", did, check=False).returncode)
    (file := tmp_path / f"{uploaded.tag}-late").touch()
    assert "It was erased" in cluster.cli("upload", file, "--to", "GENEVA_DISK", "--dataset", did, check=False).stderr


def test_datasets_are_filled_from_a_list_saved_on_windows(cluster, uploaded, tmp_path):
    did, names = f"{uploaded.did}.picked", [f"demo:{uploaded.tag}-{n}" for n in range(3)]
    (tmp_path / "list").write_text("\n".join([*names, "", names[0], " "]), encoding="utf-8-sig", newline="\r\n")
    cluster.cli("dataset", "create", did)
    cluster.cli("dataset", "attach", did, "--from-file", tmp_path / "list")
    cluster.cli("dataset", "detach", did, names[0])
    cluster.cli("dataset", "close", did)
    assert sorted(file["did"] for file in cluster.json("dataset", "files", did)) == names[1:]
    shown = cluster.json("dataset", "show", did)
    assert (shown["open"], shown["files"], shown["bytes"], shown["stores"]) == (False, 2, 1000, {"GENEVA_DISK": 2})
    assert "GENEVA_DISK" in cluster.cli("dataset", "show", did).stdout
    assert [(one["did"], one["files"]) for one in cluster.json("dataset", "list", f"{uploaded.did}.*")] == [(did, 2)]
    assert "closed" in cluster.json("dataset", "attach", did, names[0], check=False)["message"]


def test_a_replica_declared_bad_is_copied_again(cluster, uploaded):
    name = f"{uploaded.tag}-0"
    cluster.cli("rule", "add", uploaded.did, "--where", "LYON_DISK", "--wait")

    def at_lyon():
        return [path for path in cluster.store_files("LYON_DISK") if name_first(path).startswith(name)]

    before = at_lyon()
    cluster.cli("replica", "bad", f"demo:{name}", "--at", "LYON_DISK", "--reason", "unreadable")
    cluster.wait_until(lambda: len(now := at_lyon()) == 1 and now != before)
    for verb in ("bad", "suspect"):
        result = cluster.cli("replica", verb, f"demo:{name}", "--at", "CHICAGO_DISK", "--reason", "?", check=False)
        assert (result.returncode, name in result.stderr) == (1, True)


def test_a_newcomer_gets_an_account_logs_in_and_meets_the_quota(cluster, run, tmp_path):
    cluster.cli("account", "add", "mei", "--email", "mei@example.org")
    cluster.cli("account", "password", "mei", "--password-stdin", input="pässword 美\n")
    cluster.cli("scope", "add", "mei", "--owner", "mei")
    cluster.cli("quota", "set", "mei", "continent=europe", "4MB")
    environment = {key: value for key, value in os.environ.items() if key != "KESTREL_DIR"}
    mei = {"env": environment | {"XDG_CONFIG_HOME": str(tmp_path)}, "cwd": tmp_path}
    login = ("login", cluster.url, "-u", "mei", "--password-stdin")
    assert "--ca-file" in cluster.cli(*login, input="x\n", check=False, **mei).stderr
    login += ("--ca-file", cluster.ca_file)
    assert "password is wrong" in cluster.cli(*login, input="x\n", check=False, **mei).stderr
    cluster.cli(*login, input="pässword 美\n", **mei)
    saved = tmp_path / "kestrel" / "login.json"
    assert (saved.stat().st_mode & 0o777, "美" in saved.read_text()) == (0o600, False)

    assert cluster.json("account", "show", **mei)["scopes"] == ["mei"]
    cluster.cli("upload", run.folder, "--to", "GENEVA_DISK", "--dataset", "mei:run", **mei)
    refusal = cluster.json("rule", "add", "mei:run", "--where", "LYON_DISK", check=False, **mei)
    assert refusal["error"] == "InsufficientAccountLimit"
    assert "4 MB" in cluster.cli("quota", "list", **mei).stdout
    assert cluster.json("quota", "set", "mei", "*", "1PB", check=False, **mei)["error"] == "AccessDenied"

    kept = saved.read_bytes()
    cluster.cli("logout", **mei)
    assert "No cluster is named" in cluster.cli("whoami", check=False, **mei).stderr
    saved.write_bytes(kept)
    # The API notices at its next poll, and two commands can be quicker than that.
    cluster.wait_until(lambda: "expired or was revoked" in cluster.cli("whoami", check=False, **mei).stderr)


def test_a_group_has_members_and_can_be_suspended(cluster):
    for name, kind in (("higgs", "group"), ("ana", "user")):
        cluster.cli("account", "add", name, "--type", kind)
    cluster.cli("account", "password", "ana", "--password-stdin", input="a long secret\n")
    cluster.cli("account", "member", "higgs", "ana")
    assert cluster.client_as("ana", "a long secret", "higgs").whoami() == "higgs"
    cluster.cli("account", "suspend", "higgs")
    assert cluster.json("account", "show", "higgs")["status"] == "SUSPENDED"
    assert "ana" in cluster.cli("account", "list").stdout


def test_apply_shows_the_difference_before_making_it(cluster, tmp_path):
    grid = tmp_path / "grid.toml"
    grid.write_text('[accounts.noor]\nscopes = ["noor"]\n', encoding="utf-8-sig", newline="\r\n")
    assert "noor" in cluster.cli("apply", grid, "--dry-run").stdout
    assert "noor" not in cluster.cli("scope", "list").stdout
    assert cluster.json("apply", grid, "--yes", stdin=subprocess.DEVNULL)["applied"]
    assert {"scope": "noor", "account": "noor"} in cluster.json("scope", "list")
    assert "already matches" in cluster.cli("apply", grid, "--yes").stdout


def test_stores_and_settings_are_changed(cluster):
    cluster.cli("store", "set", "LYON_DISK", "--capacity", "2PB", "--attribute", "tier=1")
    (lyon,) = cluster.json("store", "list", "--where", "tier=1")
    assert (lyon["name"], lyon["capacity"], lyon["site"]) == ("LYON_DISK", 2 * 10**15, "lyon")
    assert "tier=1" in cluster.cli("store", "show", "LYON_DISK").stdout
    added = cluster.json("store", "add", "NEW_TAPE", "--url", f"{cluster.url}/nothing/", "--type", "tape")
    assert added["type"] == "tape"
    assert cluster.json("store", "set", "NEW_TAPE", "--no-write")["reason"] == "no writing"
    cluster.cli("settings", "set", "upload.keep=8d")
    assert {one["key"]: one["value"] for one in cluster.json("settings", "list")}["upload.keep"] == "8d"


def test_status_and_check(cluster, uploaded):
    status = cluster.cli("status").stdout
    assert "GENEVA_TAPE" in status
    assert f"{cluster.cells} mover" in status
    assert json.loads(cluster.cli("--json", "status").stdout)["deletion_paused"] is False
    assert cluster.json("check")["breaches"] == []
    drift = "UPDATE counters SET files = files + %s WHERE kind = 'content'"
    cluster.sql(drift, [1])
    assert cluster.cli("check", check=False).returncode == 1
    cluster.sql(drift, [-1])


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("uplaod", "Did you mean upload?"),
        ("replica list run7", "write it as SCOPE:NAME"),
        ("rule add demo:x --where LYON_DISK --lifetime 180", "is not a duration"),
        ("replica list demo:typo demo:other", "no file, dataset or container demo:typo"),
        ("download demo:typo --site tokio", "Did you mean tokyo?"),
        ("rule show zz", "not a rule's id"),
        ("rule show demo:run7", "kestrel rule list"),
        ("dataset create me:run7", "An administrator can add it"),
        ("quota set root * 50", "is not a size"),
        ("settings set audit.grase=1s", "Did you mean audit.grace?"),
    ],
)
def test_bad_input_is_named(cluster, arguments, message):
    result = cluster.cli(*arguments.split(), check=False)
    assert result.returncode in (1, 2)
    assert message in result.stderr


def test_the_shell_completes_commands(cluster):
    assert "_KESTREL_COMPLETE" in cluster.cli("completion", "bash").stdout
    asking = {"_KESTREL_COMPLETE": "bash_complete", "COMP_WORDS": "kestrel rule wa", "COMP_CWORD": "2"}
    assert cluster.cli(env=os.environ | asking).stdout == "plain,wait\n"


def test_daily_commands_load_nothing_of_the_server(cluster):
    command = [sys.executable, "-X", "importtime", "-m", "kestrel", "status"]
    imports = subprocess.run(command, env=cluster.environment, capture_output=True, text=True, check=True).stderr
    assert "http.client" in imports
    assert [
        name for name in ("aiohttp", "asyncpg", "kestrel.launcher", "cryptography", "pycurl") if name in imports
    ] == []


def test_progress_is_drawn_on_a_terminal_and_wiped(cluster, uploaded):
    ours, theirs = os.openpty()
    command = [sys.executable, "-m", "kestrel", "rule", "add", uploaded.did, "--where", "CHICAGO_DISK", "--wait"]
    with cluster.paused("mover"):
        result = subprocess.run([*command, "--timeout", "1s"], env=cluster.environment, stderr=theirs)
    drawn = os.read(ours, 65536).decode()
    assert result.returncode == 75
    assert re.search(r"\rVerified  0/12 copies  \.+\x1b\[K\r\x1b\[K", drawn), drawn


def test_the_example_in_the_clients_manual_runs(cluster, run, tmp_path):
    manual = (Path(__file__).parents[2] / "docs" / "client.md").read_text()
    run.folder.rename(tmp_path / "run7")
    example = re.search(r"```python\n(.*?)```", manual, re.DOTALL)[1]
    subprocess.run([sys.executable, "-c", example], env=cluster.environment, cwd=tmp_path, check=True)
    assert (tmp_path / "analysis" / f"{run.tag}-a").read_bytes() == run.contents[f"{run.tag}-a"]


def test_a_grid_files_dry_run_tells_of_the_data_that_a_change_concerns(cluster, uploaded, tmp_path):
    for change, concerns in ('site = "elsewhere"', True), ("max_inbound = 77", False):
        (file := tmp_path / "changed.toml").write_text(f"[stores.GENEVA_DISK]\n{change}\n")
        said = cluster.cli("apply", file, "--dry-run").stdout
        assert bool(re.search(r"GENEVA_DISK holds \d.* Rules that chose it for site=", said)) == concerns
