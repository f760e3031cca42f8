"""Tokens of an OpenID Connect issuer."""

import time

import jwt


def bearer(issuer, subject, key=None, **claims):
    """It names the issuer's newest key, whichever `key` signs it."""
    now = time.time()
    usual = {"iss": issuer.url, "sub": subject, "aud": "kestrel", "scope": "openid profile", "iat": now, "exp": now + 600}
    return jwt.encode(usual | claims, (key or issuer.keys[-1]).private_pem, "ES256", {"kid": issuer.keys[-1].id})
