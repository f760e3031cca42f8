"""What the checker takes a client's URL at S3 to open."""

import pytest

from tests.faults.checker import judge
from tests.faults.history import History
from tests.faults.record import Call, OnDisk
from tests.faults.session import path_of
from tests.faults.terms import BUCKET
from tests.faults.test_checker import SIZE, STORY, SUM, at_store, listing

PATH = "run/0/f.1-c"


@pytest.mark.parametrize(
    ("query", "broken"), [("partNumber=1&uploadId=a%2Fb", set()), ("X-Amz-Expires=1", {"P1", "P4"})]
)
def test_a_listed_object_must_be_out_of_its_uploaders_reach(query, broken):
    about = {"file": "f", "store": BUCKET, "path": path_of(f"https://127.0.0.1/data/{PATH}?{query}")}
    (listed := listing(9)).answer[0]["rses"] = {BUCKET: [PATH], **listing(9, "A", "B").answer[0]["rses"]}
    lines = [Call("put", "put", about, 7, 8, 200), at_store(8, "put", BUCKET, PATH), OnDisk(BUCKET, PATH, SIZE, SUM, 8)]
    assert {promise.split()[0] for promise in judge(History([*STORY, *lines, listed])).breaches} == broken
