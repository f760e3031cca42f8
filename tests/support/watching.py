"""Watches the requests that go to stores, whether alone or in a list."""

from kestrel.net.client import Http
from kestrel.net.volleys import Volley


def each_request(monkeypatch, note, of=None):
    """Calls `note(method, url, headers)` for those of one `Http`, or of all."""
    alone, listed = Http.send, Volley.send

    def send_alone(http, method, url, headers, *rest, **options):
        if of in (None, http):
            note(method, url, headers)
        return alone(http, method, url, headers, *rest, **options)

    def send_listed(volley, key, url, headers):
        if of in (None, volley._http):
            note(volley._method, url, headers)
        listed(volley, key, url, headers)

    monkeypatch.setattr(Http, "send", send_alone)
    monkeypatch.setattr(Volley, "send", send_listed)
