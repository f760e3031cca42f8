from types import SimpleNamespace

import pytest

from kestrel.net import listener


@pytest.mark.parametrize(("busy", "least", "most"), [(0.15, 200, 500), (0.9, 45, 50)])
async def test_clients_that_hang_up_hold_only_a_busy_process_to_few_handshakes(monkeypatch, busy, least, most):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now, thread_time=lambda: busy * clock.now)
    monkeypatch.setattr(listener, "time", clock)
    door, greeted = listener.Listener(None, "127.0.0.1", 0, None, False), []
    door.close()
    monkeypatch.setattr(door, "_greet_next", lambda: greeted.append(clock.now))
    for _ in range(1000):
        clock.now += 0.001
        door.note_hang_up()
        door._take_turn()
    assert least <= len(greeted) <= most
