"""The checker on made-up records in which an upload is sealed by a move."""

import pytest

from tests.faults.checker import judge
from tests.faults.history import History
from tests.faults.record import Call, OnDisk, StoreEvent
from tests.faults.test_checker import PATHS, SIZE, STORY, SUM, at_store, listing

SENT = "run/0/f.1-fffff"
PUT = Call("put", "put", {"file": "f", "store": "A", "path": SENT}, 0.2, 0.9, status=201)


def put(moment, adler32=SUM):
    return StoreEvent(moment, "A", "put", SENT, SIZE, adler32, "ok")


MOVE = StoreEvent(1, "A", "move", PATHS["A"], SIZE, None, "ok", SENT)
LISTED_WRONGLY = "P1 a listed replica has the file's bytes"


@pytest.mark.parametrize(
    ("lines", "breach"),
    [
        pytest.param([put(0.5), MOVE], None, id="moved"),
        pytest.param([MOVE, put(1.5)], None, id="moved before its write had ended"),
        pytest.param([put(0.5, adler32=1), MOVE], LISTED_WRONGLY, id="other bytes"),
        pytest.param([MOVE, put(1.5, adler32=1)], LISTED_WRONGLY, id="changed after the move"),
        pytest.param([put(0.5)], LISTED_WRONGLY, id="never moved"),
        pytest.param([put(0.5), MOVE, at_store(1.2, "copy", "A")], "A path is written once", id="written again"),
        pytest.param([put(0.5), MOVE, at_store(4, "delete", "A")], "P4 the last good copy stays", id="deleted"),
    ],
)
def test_a_move_carries_the_bytes_that_were_sent_and_no_others(lines, breach):
    on_disk = [OnDisk("A", PATHS["A"], SIZE, SUM, 1)] * (breach is None)
    breaches = judge(History([STORY[0], PUT, *lines, STORY[2], listing(3, "A"), *on_disk])).breaches
    assert breach in breaches if breach else not breaches
