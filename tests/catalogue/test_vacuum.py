import psycopg

from kestrel.catalogue.db.migrate import migrate
from tests.support.cluster import wait_until

DEAD = "SELECT n_dead_tup FROM pg_stat_user_tables WHERE relname = 'contents'"


async def test_a_large_table_is_vacuumed_before_a_fifth_of_it_is_dead(database_url):
    await migrate(database_url)
    with psycopg.connect(database_url, autocommit=True) as connection:

        def counted(statement):
            connection.execute(f"{statement}; SELECT pg_stat_force_next_flush()")

        def dead():
            return connection.execute(DEAD).fetchone()[0]

        counted("INSERT INTO contents (file, dataset) SELECT generate_series(1, 2000000), 1")
        connection.execute("VACUUM ANALYZE contents")
        counted("DELETE FROM contents WHERE file <= 100000")
        assert dead() == 100_000
        counted("DELETE FROM contents WHERE file <= 300000")
        wait_until(lambda: dead() == 0, 120)
