"""Orders to erase that the last release took."""

import pytest

from tests.support.released import GRID, RELEASES, ReleasedCluster


def test_an_inherited_order_lapses_and_a_restarted_window_stays_whole(tmp_path):
    with ReleasedCluster(tmp_path / "cluster") as cluster:
        with cluster.client_as("ada", "ada's password") as ada:
            ada.post("/dids/ada/left", {"type": "DATASET", "lifetime": 86400})
        cluster.cli("account", "retire", "ada", "--heir", "root")
        cluster.cli("dataset", "create", "demo:set")
        cluster.cli("erase", "demo:set")
        cluster.cli("rule", "remove", cluster.client.add_rule("demo:set", where="A").id)
        before = {one["did"]: one["due"] for one in cluster.json("erase", "--list")}
        assert before.keys() == {"ada:left", "demo:set"}
        cluster.upgrade()
        cluster.wait_until(lambda: len(cluster.json("erase", "--list")) == 1)
        assert [(one["did"], one["due"]) for one in cluster.json("erase", "--list")] == [
            ("demo:set", before["demo:set"])
        ]
        cluster.check()


@pytest.mark.parametrize("release", RELEASES)
def test_an_administrators_old_orders_lapse_with_that_account_and_the_owners_do_not(tmp_path, release):
    grid = f'{GRID}[accounts.adam]\npassword = "adam\'s password"\nadmin = true\n'
    with ReleasedCluster(tmp_path / "cluster", grid=grid, commit=release) as cluster:
        for giver in ("ada", "adam"):
            with cluster.client_as("ada", "ada's password") as ada:
                for name in ("erased", "dated"):
                    ada.post(f"/dids/ada/{name}.{giver}", {"type": "DATASET"})
            with cluster.client_as(giver, f"{giver}'s password") as client:
                client.post(f"/v1/erasures/ada/erased.{giver}")
                client.add_rule(f"ada:dated.{giver}", sentence="one copy at A, delete after 9 days", account="ada")
        cluster.upgrade()

        def threatened():
            erasing = {rule.did for rule in cluster.client.rules(account="ada") if rule.erases}
            return erasing | {one["did"] for one in cluster.json("erase", "--list", "--account", "ada")}

        cluster.wait_until(lambda: not cluster.sql("SELECT FROM order_reviews WHERE due <= catalogue_now()"))
        assert len(threatened()) == 4
        cluster.cli("account", "suspend", "adam")
        cluster.wait_until(lambda: threatened() == {"ada:erased.ada", "ada:dated.ada"})
        cluster.check()


def test_an_inherited_delete_after_lapses_and_a_file_that_was_released_late_gets_its_window(tmp_path):
    with ReleasedCluster(tmp_path / "cluster") as cluster:
        with cluster.client_as("ada", "ada's password") as ada:
            ada.post("/dids/ada/left", {"type": "DATASET"})
            ada.add_rule("ada:left", sentence="one copy at A, delete after 1 seconds")
            cluster.wait_until(lambda: ada.get("/v1/erasures", did="ada:left"))
        cluster.cli("account", "retire", "ada", "--heir", "root")
        (file := tmp_path / "late").write_bytes(b"physics")
        cluster.cli("upload", file, "--to", "A", "--dataset", "demo:set")
        rule = cluster.client.add_rule("demo:late", where="A")
        cluster.cli("erase", "demo:set")
        cluster.cli("rule", "remove", rule.id)
        cluster.upgrade()
        cluster.wait_until(lambda: [one["did"] for one in cluster.json("erase", "--list")] == ["demo:set"])
        cluster.sql("DELETE FROM window_restarts WHERE did IN (SELECT did FROM erasures)")  # Its own rule's end.
        cluster.sql("UPDATE erasures SET due = catalogue_now(), window_from = window_from - interval '3 days'")
        cluster.wait_until(lambda: "demo:set" not in [one["did"] for one in cluster.json("erase", "--list")])
        assert [(one["did"], one["cause"]) for one in cluster.json("erase", "--list")] == [
            ("demo:late", "with its dataset")
        ]


@pytest.mark.parametrize("release", RELEASES[1:])
def test_a_lifetime_does_not_end_a_rule_that_was_inherited_before_the_upgrade(tmp_path, release):
    with ReleasedCluster(tmp_path / "cluster", commit=release) as cluster:
        cluster.cli("dataset", "create", "demo:set")
        rule = cluster.client.add_rule("demo:set", where="A", account="ada")
        cluster.cli("dataset", "lifetime", "demo:set", "30d")
        cluster.cli("account", "retire", "ada", "--heir", "root")
        cluster.upgrade()
        cluster.sql("UPDATE erasures SET due = catalogue_now()")
        cluster.wait_until(lambda: cluster.json("erase", "--list")[0]["stage"] != "scheduled")
        assert [one.id for one in cluster.client.rules("demo:set")] == [rule.id]


@pytest.mark.parametrize("release", RELEASES[1:])
def test_a_delete_after_lapses_for_a_suspension_after_it_and_not_for_one_before(tmp_path, release):
    with ReleasedCluster(tmp_path / "cluster", commit=release) as cluster:
        for name in ("before", "after"):
            with cluster.client_as("ada", "ada's password") as ada:
                ada.post(f"/dids/ada/{name}", {"type": "DATASET"})
                ada.add_rule(f"ada:{name}", sentence="one copy at A, delete after 9 days")
            for status in ("SUSPENDED", "ACTIVE") if name == "before" else ():
                cluster.client.put("/accounts/ada", {"status": status})
        cluster.upgrade()
        cluster.wait_until(lambda: not cluster.sql("SELECT FROM order_reviews WHERE due <= catalogue_now()"))
        assert [rule.did for rule in cluster.client.rules(account="ada") if rule.erases] == ["ada:after"]
