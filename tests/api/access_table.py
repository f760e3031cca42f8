"""For each route that only an owner may use: a call that works for mei, whose things `w` holds, and for no stranger.

Path parameters are filled in from `w`. A function gives the body, or a pair of the body and the query.
"""

from tests.support.stored import rglob_at


def named(name):
    return {"scope": "mei", "name": name}


def at_store(w, store="B"):
    return named(w.file) | {"rse": store}


def lost(w):
    for store in "AB":
        rglob_at(w.cluster.store_root(store), f"{w.file}.*")[0].unlink()
        w.cluster.client.post(f"/v1/audit/{store}/declare-lost", {"names": [f"mei:{w.file}"], "reason": "a test"})
    return f"mei:{w.file}"


def lying(w):
    w.cluster.client.put("/v1/grants", {"scope": "mei", "account": "mei", "store": "A", "under": ["/"]})
    (w.cluster.store_root("A") / w.unused).write_bytes(b"a")
    return {"did": f"mei:{w.unused}", "path": w.unused, "bytes": 1, "adler32": "00620062"}


def carousel_of(w):
    return {"did": f"mei:{w.name}", "store": "B", "disk": 100, "account": "mei"}


def turning(w, body=None):
    w["carousel"] = w.cluster.client.post("/v1/carousels", carousel_of(w))["id"]
    return body


OWNER_CALLS = {
    "POST /v1/carousels": carousel_of,
    "POST /v1/carousels/{carousel}/free": lambda w: turning(w, {"datasets": [f"mei:{w.name}"], "skip": True}),
    "DELETE /v1/carousels/{carousel}": turning,
    "POST /v1/registrations": lambda w: {"store": "A", "files": [lying(w)]},
    "POST /v1/lost/write-off": lambda w: {"dids": [lost(w)]},
    "POST /dids/{scope}/{name}/meta/{key}": lambda w: {"value": "red"},
    "POST /dids/{scope}/{name}/meta": lambda w: {"meta": {"colour": "red"}},
    "POST /dids/bulkdidsmeta": lambda w: {"dids": [{"scope": "mei", "name": w.name, "meta": {"colour": "red"}}]},
    "DELETE /dids/{scope}/{name}/meta": lambda w: (None, {"key": "shade"}),
    "POST /v1/erasures/{scope}/{name}": lambda w: None,
    "DELETE /v1/erasures/{scope}/{name}": lambda w: None,
    "PUT /v1/rules/{rule_id}": lambda w: {"where": "B"},
    "PUT /rules/{rule_id}": lambda w: {"options": {"priority": 5}},
    "POST /rules/{rule_id}/move": lambda w: {"rse_expression": "B"},
    "POST /rules/{rule_id}/reduce": lambda w: {"copies": 1},
    "POST /dids/sample": lambda w: {
        "input_scope": "mei",
        "input_name": w.name,
        "nbfiles": 1,
        "output_scope": "mei",
        "output_name": w.unused,
    },
    "POST /v1/held/erase": lambda w: {"account": "mei"},
    "POST /v1/unregistered/delete": lambda w: {"account": "mei", "paths": []},
    "POST /v1/held/undo": lambda w: {"account": "mei"},
    "PUT /v1/password": lambda w: {"username": "mei", "old_password": "mei-secret", "password": "mei-secret"},
    "PUT /scopes/{account}/{scope}": lambda w: None,
    "POST /dids": lambda w: [named(w.unused) | {"type": "DATASET"}],
    "POST /dids/{scope}/{name}": lambda w: w.update(name=w.unused) or {"type": "DATASET"},
    "POST /dids/{scope}/{name}/dids": lambda w: {"dids": [named(w.loose)]},
    "DELETE /dids/{scope}/{name}/dids": lambda w: {"dids": [named(w.file)]},
    "POST /dids/attachments": lambda w: {"attachments": [named(w.name) | {"dids": [named(w.loose)]}]},
    "PUT /dids/{scope}/{name}/status": lambda w: {"open": False},
    "POST /v1/uploads": lambda w: {"store": "A", "files": [{"did": f"mei:{w.unused}", "bytes": 0, "adler32": "1"}]},
    "POST /v1/uploads/finish": lambda w: {"attempts": [w.attempt]},
    "POST /dirac/addfiles": lambda w: {
        "lfns": [{"lfn": f"/mei/mei/{w.name}/{w.file}", "rse": "A", "bytes": 1, "adler32": "00620062"}]
    },
    "POST /replicas": lambda w: {"rse": "A", "files": [named(w.unused) | {"bytes": 0, "adler32": "1", "state": "C"}]},
    "PUT /replicas": lambda w: {"rse": "A", "files": [named(w.loose) | {"state": "A"}]},
    "GET /rses/{rse}/lfns2pfns": lambda w: (None, {"lfn": f"mei:{w.unused}", "operation": "write"}),
    "GET /v1/unregistered": lambda w: (None, {"account": "mei"}),
    "GET /credentials/signurl": lambda w: (None, {"rse": "A", "op": "write", "url": w.open_url}),
    "POST /replicas/bad": lambda w: {"replicas": [at_store(w)]},
    "POST /replicas/bad/dids": lambda w: {"rse": "B", "dids": [named(w.file)]},
    "POST /replicas/bad/pfns": lambda w: {"pfns": [w.url], "state": "BAD"},
    "POST /replicas/tombstone": lambda w: {"replicas": [at_store(w)]},
    "DELETE /replicas": lambda w: {"rse": "B", "files": [named(w.file)]},
    "POST /rules": lambda w: {"dids": [named(w.name)], "copies": 1, "rse_expression": "B", "account": "mei"},
    "POST /v1/rules": lambda w: {"rules": [{"did": f"mei:{w.name}", "where": "B", "account": "mei"}]},
    "POST /lifetime_exceptions": lambda w: {
        "dids": [named(w.name)],
        "account": "mei",
        "comments": "a test",
        "expires_at": "2099-01-01",
    },
    "DELETE /rules/{rule_id}": lambda w: None,
}

# Routes for any user whose method is not GET, and why that is safe.
HARMLESS = {
    "POST /dids/bulkfiles": "reads",
    "POST /dids/bulkmeta": "reads",
    "POST /v1/threats": "reads",
    "POST /replicas/list": "reads",
    "POST /replicas/datasets_bulk": "reads",
    "POST /v1/downloads": "reads",
    "POST /v1/downloads/token": "reads",
    "POST /v1/downloads/tokens": "reads",
    "POST /v1/rules/progress": "reads",
    "POST /v1/suspects": "only causes a probe",
    "POST /replicas/suspicious": "only causes a probe",
    "POST /v1/login/copy": "gives a token that ends with the caller's own",
    "POST /v1/logout": "revokes the caller's own token",
}

PUBLIC = {
    *("GET /v1/login/issuers", "GET /auth/oidc", "GET /auth/oidc_redirect"),
    *(f"POST /v1/login/{step}" for step in ("device", "redeem", "renew", "revoke")),
    "GET /",
    "GET /ui",
    "GET /ui/{name}",
    "GET /ui/views/{name}",
    "GET /health",
    "GET /metrics",
    "GET /v1/sources/{ticket}",
    "GET /ping",
    "GET /ready",
    "GET /openapi.json",
    "GET /.well-known/openid-configuration",
    "GET /.well-known/jwks.json",
    "GET /auth/userpass",
    "GET /auth/x509",
    "GET /auth/x509_proxy",
    "POST /v1/login",
    "POST /traces",
}
