import json

import requests

CLUSTER = {"grid": '[stores.A]\n[stores.B]\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }\n'}


def test_a_large_dataset_gets_several_tokens_that_each_read_only_their_own_files(cluster, tmp_path):
    names = [f"file-{number}" for number in range(150)]
    for name in (*names, "elsewhere"):
        (tmp_path / name).write_text(name)
    cluster.client.upload([tmp_path / name for name in names], to="A", dataset="demo:run")
    cluster.client.upload([tmp_path / "elsewhere"], to="B", dataset="demo:other")
    one = cluster.cli("replica", "token", "demo:run", "--at", "A", check=False)
    assert one.returncode and not one.stdout and "--split" in one.stderr

    split = cluster.cli("replica", "token", "demo:run", "--at", "A", "--split")
    batches = [line.split() for line in split.stdout.splitlines()]
    with requests.Session() as web:

        def get(token, url):
            return web.get(url, headers={"Authorization": f"Bearer {token}"}, verify=cluster.ca_file, timeout=60)

        assert sorted(get(token, url).text for token, *urls in batches for url in urls) == sorted(names)
        assert {get(batches[0][0], url).status_code for _, *urls in batches[1:] for url in urls} == {403}

    short = cluster.cli("replica", "token", "demo:run", "demo:other", "--at", "A", "--split", "--json", check=False)
    assert short.returncode == 1 and "A lacks 1 file" in short.stderr
    assert sum(len(batch["urls"]) for batch in json.loads(short.stdout)) == len(names)
    assert "B has none" in cluster.cli("replica", "token", "demo:run", "--at", "B", "--split", check=False).stderr
