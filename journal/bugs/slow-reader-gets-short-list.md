# A slow reader lost the end of an answer

**Found by:** an independent test of the API, by a model

**How it showed:** Over HTTP/1.0 a listing ended cleanly some hundreds of lines short.

**Cause:** The connection was closed when TLS had taken the last piece, and the loop drops what it still has 30 s later.

**Fix:** Before closing, or letting a close be a clean one, the server waits until the peer has acknowledged everything.

**Cost:** After a large answer, the close comes a round trip or so later.

**Test:** `tests/api/test_holding_room.py`, `test_a_slow_reader_gets_the_whole_answer_on_a_connection_that_then_closes`. It failed
without the fix. The reproducing script now exits with 0.
