import asyncio

from kestrel.launcher.directory import Directory
from kestrel.launcher.processes.roster import Entry, Roster
from kestrel.launcher.processes.supervisor import Program, Supervisor


async def test_an_error_while_a_program_is_stopped_does_not_start_it_again(tmp_path, monkeypatch):
    (directory := Directory(tmp_path)).make()
    stop, starts = Entry.stop, []

    async def command(gave_up):
        starts.append(gave_up)
        if len(starts) > 1:  # Or the supervisor would never end.
            raise asyncio.CancelledError
        return ["sleep", "600"]

    def vanishing(entry):
        stop(entry)
        raise FileNotFoundError("/proc/1/stat")

    monkeypatch.setattr(Entry, "stop", vanishing)
    async with Supervisor(directory) as supervisor:
        supervisor.start([Program("reaper", "reaper-1", command)])
        while not any(entry.find() for entry in Roster.load(directory).entries.values()):
            await asyncio.sleep(0.02)
    assert len(starts) == 1


async def test_a_successor_gets_no_finder_since_0_6_would_wait_for_it(tmp_path):
    (directory := Directory(tmp_path)).make()

    async def command(_):
        return ["sleep", "600"]

    def running():
        return {name: found for name, entry in Roster.load(directory).entries.items() if (found := entry.find())}

    async with Supervisor(directory) as supervisor:
        supervisor.start([Program("api", "api-1", command), Program("finder", "finder-1", command)])
        while len(before := running()) < 2:
            await asyncio.sleep(0.02)
        await supervisor.prepare_successor()
        assert list(Roster.load(directory).entries) == ["api-1"] and running() == {"api-1": before["api-1"]}
        assert not before["finder-1"].is_running()
