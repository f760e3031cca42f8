"""A deposed primary: it answers reads as things once stood, and can commit nothing."""

from contextlib import asynccontextmanager, closing

import psycopg

from kestrel.catalogue.db.connections import Pool

NO_FENCE = """
    CREATE FUNCTION public.pg_logical_emit_message(boolean, text, text) RETURNS pg_lsn LANGUAGE plpgsql AS
    $$ BEGIN RAISE 'no standby confirms it' USING errcode = 'admin_shutdown'; END $$;
    CREATE FUNCTION public.current_setting(text) RETURNS text LANGUAGE sql STABLE
    RETURN CASE $1 WHEN 'synchronous_standby_names' THEN 'promoted' ELSE pg_catalog.current_setting($1) END"""


@asynccontextmanager
async def deposed_primary(server, db):
    """Copies the catalogue as it is now. Yields a function that sends a Database's next piece of work to the copy."""
    name = await db.read(lambda tx: tx.value("SELECT current_database()"))
    db.pool.drop_idle()  # A database that has connections cannot be copied.
    with psycopg.connect(server.url(), autocommit=True) as admin:
        admin.execute(f"CREATE DATABASE {name}_old TEMPLATE {name}")
        try:
            with psycopg.connect(url := server.url(f"{name}_old")) as copy:
                copy.execute(NO_FENCE)
                copy.execute(f"ALTER DATABASE {name}_old SET search_path = public, pg_catalog")
                copy.execute(f"ALTER DATABASE {name}_old SET default_transaction_read_only = on")
            with closing(Pool(url, "astray", 1)) as old:
                yield lambda db: _divert_once(db.pool, old)
        finally:
            admin.execute(f"DROP DATABASE {name}_old WITH (FORCE)")


def _divert_once(pool, old):
    def borrow(*arguments, **options):
        del pool.borrow
        return old.borrow(*arguments, **options)

    pool.borrow = borrow
