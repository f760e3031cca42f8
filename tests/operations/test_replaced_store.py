"""A store is replaced by a new one of the same name."""

from tests.support.stored import name_first

GRID = """
[stores.A]
[stores.B]
[stores.D]
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1TB" }
"""


def test_rules_reach_the_new_store(start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID)
    stated = {}
    for name in "moved", "doubled":
        (tmp_path / name).write_text(name)
        cluster.cli("upload", tmp_path / name, "--to", "A", "--dataset", f"demo:{name}.set")
        stated[name] = cluster.client.add_rule(f"demo:{name}.set", where="B").id
        cluster.client.wait(stated[name])
    cluster.cli("store", "drain", "B", "--to", "D", "--move-rules", "--wait")
    [old] = cluster.sql("SELECT url FROM stores WHERE name = 'B'")
    cluster.cli("store", "remove", "B")
    cluster.cli("store", "add", "B", "--url", old["url"])

    cluster.cli("rule", "move", stated["moved"], "B", "--wait")
    cluster.cli("rule", "add", "demo:doubled.set", "one copy at B", "--wait")
    assert sorted(name_first(path).partition(".")[0] for path in cluster.store_root("B").glob("demo/*/*")) == sorted(
        stated
    )
    cluster.check()
