"""A restore reads who had access from the catalogue that it replaces, without migrating that."""

from kestrel.catalogue.people import revocations


async def test_access_is_read_from_a_catalogue_that_has_no_webhooks_grants_or_groups(rig):
    async def work(tx):
        await tx.execute("SAVEPOINT whole")
        await tx.execute("DROP TABLE webhooks, registrars, revocations, reserved_names")
        await tx.execute("ALTER TABLE memberships DROP by_group CASCADE")
        found = await revocations.read(tx)
        await tx.execute("ROLLBACK TO whole")
        return found

    assert await rig.db.run(work) == await rig.db.read(revocations.read)
