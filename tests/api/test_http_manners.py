"""What RFC 9110 asks of the API itself. `drivers/test_server.py` has the framing of messages."""

import gzip


def test_head_is_answered_as_get_is_without_the_body(root):
    got, head = root("GET", "/accounts/root"), root("HEAD", "/accounts/root")
    assert (head.status_code, head.content, head.headers["Content-Length"]) == (200, b"", str(len(got.content)))


def test_a_wrong_method_is_told_the_right_ones_and_an_unknown_path_is_not_found(root):
    reply = root("PATCH", "/accounts/root")
    assert (reply.status_code, reply.headers["Allow"]) == (405, "DELETE, GET, HEAD, POST, PUT")
    assert root("PATCH", "/nowhere").status_code == 404


def test_the_scheme_of_a_token_is_read_in_any_case_and_named_in_a_refusal(root):
    nobody = root.with_token(None)
    assert nobody.ok("GET", "/scopes", headers={"Authorization": f"bEARER  {root.token}"}) == []
    refusal = nobody("GET", "/scopes", headers={"Authorization": f"Basic {root.token}"})
    assert refusal.status_code == 401 and refusal.headers["WWW-Authenticate"].startswith("Bearer ")


def test_a_compressed_body_is_refused_as_such(root):
    reply = root("POST", "/v1/rules/progress", data=gzip.compress(b'{"ids": []}'), headers={"Content-Encoding": "gzip"})
    assert reply.status_code == 415


def test_odd_paths_and_numbers_are_the_callers_fault(root):
    assert root("GET", "/subscriptions/root//rules").status_code == 404
    assert root("GET", "/dids/s/dids/search", params={"filters": f"[{{'bytes': {'9' * 5000}}}]"}).status_code == 400
