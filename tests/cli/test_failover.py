"""The command against a real API that dies or hangs."""

from concurrent.futures import ThreadPoolExecutor

from tests.cli.test_files import read


def test_an_upload_and_a_download_outlive_their_api(cluster, run):
    for number in range(1500):
        (run.folder / f"{run.tag}-small{number}").write_bytes(b"%d" % number)
    upload = ("upload", run.folder, "--to", "LYON_DISK", "--dataset", run.did)
    download = ("download", run.did, "--to", run.out, "--parallel", 2)
    with ThreadPoolExecutor(1) as thread:
        for command, folder in ((upload, cluster.store_root("LYON_DISK")), (download, run.out)):
            running = thread.submit(cluster.cli, *command)
            cluster.wait_until(lambda folder=folder: len(list(folder.rglob("*"))) > 20, every=0.01)
            cluster.kill("api")
            running.result()
    assert read(run.out) == read(run.folder)
    cluster.check()
