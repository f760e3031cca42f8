"""A numbered repeat of a write whose answer was lost does no harm, and the write is not carried out twice.

A job starts the upload of a file that the store has, into a second dataset, and the answer is lost. An administrator
then detaches the file and erases it. The trigger is the job's repeat. In the control the job's call is an attachment.
"""

import random
import time
import uuid
import zlib

from lab import CONTROL, SetupFailed, grid, named, run


def story(lab):
    mei, call = lab.client("mei"), uuid.uuid4().hex
    mei.make("mei:first")
    mei.make("mei:second")
    mei.upload("A", "mei:first", "mei:f")
    file = {"did": "mei:f", "bytes": 100, "adler32": f"{zlib.adler32(random.Random('mei:f').randbytes(100)):08x}"}
    route, body = "/v1/uploads", {"store": "A", "dataset": "mei:second", "files": [file]}
    if CONTROL:
        route, body = "/dids/mei/second/dids", {"dids": [named("mei:f")]}
    if mei.call("POST", route, body, headers={"X-Kestrel-Try": f"{call}/0"})[0] not in (200, 201):
        raise SetupFailed("the first try")
    lab.root.detach("mei:second", "mei:f")
    lab.root.ok("POST", "/v1/erasures/mei/f")
    print("the repeat:", mei.call("POST", route, body, headers={"X-Kestrel-Try": f"{call}/1"}))
    time.sleep(5)
    members, erasures = mei.get("/dids/mei/second/dids"), mei.get("/v1/erasures")
    if members or not erasures:
        return f"after the repeat the dataset has {len(members)} file again, and {len(erasures)} erasures are left"
    return None


run(grid(), story)
