"""stock.py URL CA PASSWORD: Rucio's own client. Each line of input is [account, method, arguments], and gets a line of output."""

import json
import logging
import sys
import types

import requests
from rucio.client import Client

url, ca, password = sys.argv[1:]
clients, sent, send = {}, [], requests.Session.send


def watched(session, request, **options):
    """Only watches, so that the record knows whether a call was sent again."""
    if "/auth/" in request.url:
        return send(session, request, **options)
    sent.append(0)
    answer = send(session, request, **options)
    sent[-1] = answer.status_code
    return answer


requests.Session.send = watched
logging.disable(logging.CRITICAL)
for account, method, arguments in map(json.loads, sys.stdin):
    sent.clear()
    try:
        if account not in clients:
            creds = {"username": account, "password": password}
            clients[account] = Client(
                rucio_host=url,
                auth_host=url,
                account=account,
                ca_cert=ca,
                auth_type="userpass",
                creds=creds,
                timeout=100,
            )
        answer = getattr(clients[account], method)(**arguments)
        result = {"answer": list(answer) if isinstance(answer, types.GeneratorType) else answer}
    except Exception as error:
        text = str(error).partition("Details: ")[2] or str(error)
        result = {"error": {"ExceptionClass": type(error).__name__, "ExceptionMessage": text}}
    print(json.dumps(result | {"sent": sent}, default=str), flush=True)
