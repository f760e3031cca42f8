"""Bytes that the last release charged to nobody, or to the wrong account, have their payer after the upgrade."""

from tests.scenarios.test_payers import finish, put, start
from tests.support.released import ReleasedCluster


def test_open_uploads_second_copies_and_kept_files_are_charged(tmp_path):
    with ReleasedCluster(tmp_path / "cluster", {}) as cluster:
        root = cluster.client
        for _ in range(2):
            start(root, "demo:open", b"x", "A")
        for name, store, data, sent in [
            ("demo:twice", "A", b"x" * 10, b"x" * 10),
            ("demo:twice", "B", b"x" * 10, b"x" * 10),
            ("demo:kept", "A", b"x" * 100, b"x" * 100),
            ("demo:kept", "B", b"x" * 100, b"y"),
            ("demo:wrong", "A", b"x" * 1000, b"y"),
        ]:
            put(cluster, ticket := start(root, name, data, store), sent)
            assert finish(root, ticket) == ("available" if sent == data else "failed")
        ada = cluster.client_as("ada", "ada's password")
        ada.create_dataset("ada:picks")
        ada.attach("ada:picks", ["demo:kept"])
        cluster.upgrade()

        def held():
            return {one["account"]: one["held"] for one in cluster.client.get("/v1/quotas") if one["expression"] == "*"}

        cluster.wait_until(lambda: held() == {"root": 21, "ada": 100})
        cluster.check()
