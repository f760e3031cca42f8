"""What a new catalogue needs before anyone can sign in."""

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import access, accounts
from kestrel.model.accounts import ROOT, Membership

ADD_FIRST_KEY = "INSERT INTO signing_keys (id, private_pem) SELECT $1, $2 WHERE NOT EXISTS (SELECT FROM signing_keys)"


async def bootstrap(tx: Tx, root_password: str, key_id: str, private_pem: str) -> None:
    """Adds the account root and the first key for storage tokens. A password or key that exists is kept."""
    await tx.execute(ADD_FIRST_KEY, key_id, private_pem)
    await accounts.save(tx, {ROOT: {"admin": True, "kind": "service"}})
    await access.add_members(tx, [Membership(ROOT, ROOT, root_password)])
