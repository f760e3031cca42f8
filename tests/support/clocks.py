"""Moves a catalogue's clock. No test's is level with the time of day, so that mixing the two up shows."""

from datetime import timedelta

from kestrel.launcher.database.postgres import connected

RIGS_BEHIND = timedelta(days=400)  # As after outages.
CLUSTERS_AHEAD = timedelta(hours=3)  # A running catalogue's cannot go back, and nothing falls due in this time.


def advancing(by):
    """SQL by which that much time passes in the catalogue, and none by the time of day. Live workers stay so."""
    step = f"make_interval(secs => {by.total_seconds()})"
    return f"""DO $$ BEGIN
        PERFORM FROM grid_version FOR UPDATE;
        UPDATE clock SET moment = catalogue_clock() + {step}, reading = wall_clock();
        INSERT INTO clock_gaps (moment, wall) SELECT moment, reading FROM clock;
        UPDATE workers SET seen_at = seen_at + {step};
        IF (SELECT to_jsonb(clock) ? 'attended_until' FROM clock) THEN  -- Only 0.5 and 0.6 have it.
            UPDATE clock SET attended_until = attended_until + {step};
        END IF;
        IF (SELECT to_jsonb(clock) ? 'reached_until' FROM clock) THEN
            UPDATE clock SET reached_until = reached_until + {step};
        END IF;
    END $$"""


def leaping(by):
    """SQL by which the time of day seems to have jumped that far, as it also does over an outage."""
    step = f"make_interval(secs => {by.total_seconds()})"
    return f"""UPDATE clock SET moment = catalogue_clock(), reading = wall_clock() - {step};
        UPDATE clock_gaps SET wall = wall - {step};
        SELECT keep_time()"""


async def fall_behind(url):
    """For a catalogue that has only been migrated. One that is in use keeps its time."""
    step = f"make_interval(secs => {RIGS_BEHIND.total_seconds()})"
    async with connected(url) as connection:
        if not await connection.fetchval("SELECT count(*) FROM accounts"):
            await connection.execute(
                f"""UPDATE clock SET moment = wall_now() - {step}, reading = wall_now();
                UPDATE scrubber SET moved_at = wall_now() - {step};
                DELETE FROM clock_gaps;
                INSERT INTO clock_gaps (moment, wall) VALUES (timestamptz 'epoch' - {step}, 'epoch')"""
            )
