"""Tokens of an OpenID Connect issuer."""

import time

import jwt
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from jwt.algorithms import ECAlgorithm


def bearer(issuer, subject, key=None, **claims):
    """It names the issuer's newest key, whichever `key` signs it."""
    now = time.time()
    usual = {
        "iss": issuer.url,
        "sub": subject,
        "aud": "kestrel",
        "scope": "openid profile",
        "iat": now + 60,  # As far ahead as a clock may be, so that only those made before a revocation fall under it.
        "exp": now + 600,
    }
    private = load_pem_private_key((key or issuer.keys[-1]).private_pem.encode(), None)
    signing = jwt.PyJWK(ECAlgorithm.to_jwk(private, as_dict=True))
    return jwt.encode(usual | claims, signing, "ES256", {"kid": issuer.keys[-1].id})
