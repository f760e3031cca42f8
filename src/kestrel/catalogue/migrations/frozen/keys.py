"""A signing key of 0.1 is only an elliptic-curve key. StoRM needs the RSA key that follows it in later ones."""

import asyncpg
from cryptography.hazmat.primitives.asymmetric import rsa
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat


async def complete(connection: asyncpg.Connection) -> None:
    for (id_,) in await connection.fetch("SELECT id FROM signing_keys WHERE regexp_count(private_pem, '-BEGIN ') = 1"):
        more = rsa.generate_private_key(65537, 2048).private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
        await connection.execute(
            "UPDATE signing_keys SET private_pem = private_pem || $2 WHERE id = $1", id_, more.decode()
        )
