"""Twenty sign-ins succeed and five are refused at the certificates' port. The control signs in with passwords."""

import re

import requests
from lab import CONTROL, PASSWORD, Api, require, run, until
from pki import Door

SUBJECT = "/DC=org/DC=example/CN=Mei Chen"


def scenario(lab):
    door = Door(lab).open()
    lab.cli("account", "member", "mei", SUBJECT, "--x509")
    cert, route = door.authority.issue(SUBJECT), "GET /auth/userpass" if CONTROL else "GET /auth/x509"

    def ask(account):
        headers = {"X-Rucio-Username": "mei", "X-Rucio-Password": PASSWORD, "X-Rucio-Account": account}
        return (
            requests.get(f"{lab.url}/auth/userpass", headers=headers, verify=lab.ca, timeout=60)
            if CONTROL
            else door.ask(cert, account)
        )

    def counted():
        lines = re.findall(
            rf'kestrel_api_calls_total{{route="{route}",status="(\d+)"}} ([\d.]+)', Api(lab)("GET", "/metrics")
        )
        return {status: float(count) for status, count in lines}

    answers = [ask(account) for account in ["mei"] * 20 + ["omar"] * 5]
    require([one.status_code for one in answers] == [200] * 20 + [401] * 5, "the sign-ins went otherwise")
    seen = until(lambda: sum(counted().values()) >= 25, 20)
    print(
        "counted:",
        counted(),
        "; answers with X-Request-Id:",
        named := sum("X-Request-Id" in one.headers for one in answers),
    )
    return not seen or named < 25


run(scenario)
