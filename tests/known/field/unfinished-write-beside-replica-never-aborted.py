"""A site's copy into a bucket broke off, and its repeat worked. In the control the broken one had another key."""

import os
import time

from lab import CONTROL, judge, wait


def story(lab):
    bucket, data = lab.bucket(), os.urandom(5000)
    time.sleep(2)
    bucket.plant_part("old/other.root" if CONTROL else "old/run.root", data[:3000])
    bucket.plant("old/run.root", data)
    assert not lab.register("CLOUD", "demo:old", {"demo:run.root": ("old/run.root", data)})
    lab.keep("demo:old", "CLOUD")
    for number in range(3):
        lab.upload(f"demo:new{number}", "CLOUD", [100])
        time.sleep(3)
        lab.audit("CLOUD")
    time.sleep(4)
    lab.k("audit", "approve", "CLOUD", "--yes")
    wait(lambda: not bucket.unfinished(), 30)
    if lab.fetched("demo:old") != {"demo:run.root": data}:
        return "the replica itself has gone"
    if bucket.unfinished():
        return (
            f"after three audits and an approval, {bucket.unfinished()} is still open. Dark files: {lab.dark('CLOUD')}"
        )


judge(story, {"DISK": ""})
