"""A sound, distant tape archives a file before the next request arrives, and takes 45 s to mount a cartridge.

In the control it mounts in 5 s.
"""

from lab import CONTROL, GRID, Cluster, files_in, run, say

TAPE = f'stores.T = {{ type = "tape", standin = {{ delay = "300ms", mount_delay = "{5 if CONTROL else 45}s" }} }}'


def main(folder):
    with Cluster(folder / "cluster", grid=TAPE + GRID) as cluster:
        cluster.cli("upload", files_in(folder / "in", 1), "--to", "HOME", "--dataset", "demo:d")
        failed = say(cluster, "store", "test", "T").returncode
        try:
            cluster.client.add_rule("demo:d", where="T")
        except Exception as error:
            print("A rule for it:", error)
        return bool(failed)


run(main)
