"""What Kestrel's tokens say."""

import time

import jwt
import pytest

from kestrel.model.stores import Store, StoreKind
from kestrel.storage.tokens import Signer, jwks, new_signing_key

STORE = Store(1, "LYON_DISK", "https://lyon.example/data/")
KEY = new_signing_key()
SIGNER = Signer("https://kestrel.example", KEY)
PUBLIC = jwt.PyJWKSet.from_dict(jwks([KEY]))[KEY.id]


def claims(operation, paths, expires):
    token = SIGNER.token(STORE, operation, paths, expires)
    assert jwt.get_unverified_header(token)["kid"] == KEY.id
    return jwt.decode(token, PUBLIC, ["ES256"], audience=STORE.url, issuer=SIGNER.issuer)


def test_every_token_verifies_and_never_outlives_its_time():
    expires = int(time.time()) + 60
    for _ in range(1000):  # One signature in 128 has a leading zero byte.
        assert claims("read", ["a"], expires + 0.9)["exp"] == expires


@pytest.mark.parametrize(
    ("operation", "paths", "scope"),
    [
        ("read", ["a/b", "c"], "storage.read:/a/b storage.read:/c"),
        ("create", ["a/b"], "storage.create:/a/b storage.read:/a/b"),
        ("delete", ["a/b"], "storage.modify:/a/b"),
        ("stage", [""], "storage.stage:/"),
        ("read", ["a/b storage.modify:/"], "storage.read:/a/b%20storage.modify%3A/"),
    ],
)
def test_scopes(operation, paths, scope):
    assert claims(operation, paths, time.time() + 60)["scope"] == scope


def test_the_private_key_is_neither_published_nor_printed():
    assert "d" not in jwks([KEY])["keys"][0]
    assert "PRIVATE" not in repr(KEY)


@pytest.mark.parametrize("kind", StoreKind)
def test_a_token_is_spelt_as_pyjwt_spells_it(kind):
    token = SIGNER.token(Store(1, "A", STORE.url, kind=kind), "read", ['é/"\\😀'], time.time() + 60)
    header = jwt.get_unverified_header(token)
    public = jwt.PyJWKSet.from_dict(jwks([KEY]))[header["kid"]]
    said = jwt.decode(token, public, [header["alg"]], audience=STORE.url)
    private = KEY.rsa_pem if header["alg"] == "RS256" else KEY.private_pem.removesuffix(KEY.rsa_pem)
    theirs = jwt.encode(said, jwt.Key.load(private, header["alg"]), header["alg"], header)
    assert token.split(".")[:2] == theirs.split(".")[:2]
