"""A job signs in with its X.509 proxy, through the stock client. The authorities here are made for the test."""

import secrets
import socket
import ssl
import subprocess
from datetime import UTC, datetime, timedelta
from email.utils import parsedate_to_datetime
from http.client import HTTPResponse
from typing import NamedTuple

import pytest
import requests
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from kestrel.launcher.processes.ports import free_ports
from tests.support.api import Http
from tests.support.rucio import Rucio

CLUSTER = {"grid": "[stores.A]\n[accounts.mei]\n[accounts.raj]\n"}
PEM, HOUR = serialization.Encoding.PEM, timedelta(hours=1)
INHERIT_ALL, INDEPENDENT = "300c300a06082b06010505071501", "300c300a06082b06010505071502"
LIMITED = "300f300d060b2b060104019b5001010109"
LAST_IN_ITS_CHAIN = "300f020100300a06082b06010505071501"
RESTRICTED = "3015301306052b06010401040a06082b06010505071501"  # Its own policy's text ends as INHERIT_ALL does.


class Credential(NamedTuple):
    key: ec.EllipticCurvePrivateKey
    chain: list[x509.Certificate]

    def signs(self, subject, *extensions, lasts=24 * HOUR):
        key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
        name = x509.Name.from_rfc4514_string(subject)
        issuer = self.chain[0].subject if self.chain else name
        made = x509.CertificateBuilder(issuer, name, key.public_key(), x509.random_serial_number())
        made = made.not_valid_before(now - 48 * HOUR).not_valid_after(now + lasts)
        for extension, critical in extensions:
            made = made.add_extension(extension, critical)
        return Credential(key, [made.sign(self.key or key, hashes.SHA256()), *self.chain])

    def proxy(self, policy=INHERIT_ALL, subject=None, **how):
        """Like VOMS's, it also carries attributes, which are not read."""
        info = x509.UnrecognizedExtension(x509.ObjectIdentifier("1.3.6.1.5.5.7.1.14"), bytes.fromhex(policy))
        voms = x509.UnrecognizedExtension(x509.ObjectIdentifier("1.3.6.1.4.1.8005.100.100.5"), b"0\0")
        subject = f"CN={secrets.randbits(30)},{subject or self.chain[0].subject.rfc4514_string()}"
        return self.signs(subject, (info, True), (voms, False), **how)

    def saved(self, folder):
        key = self.key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
        first, *rest = (one.public_bytes(PEM) for one in self.chain[:-1])
        (path := folder / secrets.token_hex(4)).touch(0o600)
        path.write_bytes(b"".join([first, key, *rest]))
        return str(path)


def new_authority(name):
    return Credential(None, []).signs(f"CN={name}", (x509.BasicConstraints(ca=True, path_length=None), True))


def trust(folder, authority, *revoked, listed_for=24 * HOUR):
    now, [own] = datetime.now(UTC), authority.chain
    (folder / f"{own.serial_number}.pem").write_bytes(own.public_bytes(PEM))
    if listed_for:
        entries = [x509.RevokedCertificateBuilder(one.chain[0].serial_number, now - HOUR).build() for one in revoked]
        made = x509.CertificateRevocationListBuilder(own.subject, now - 48 * HOUR, now + listed_for, [], entries)
        (folder / f"{own.serial_number}.crl").write_bytes(made.sign(authority.key, hashes.SHA256()).public_bytes(PEM))
    subprocess.run(["openssl", "rehash", folder], check=True)


GRID, SECOND, UNLISTED, STALE, STRANGE = map(new_authority, ["Grid", "Second", "Unlisted", "Stale", "Strange"])
MEI_NAME = "CN=Mei Chen,OU=Users,DC=example,DC=org"
MEI = GRID.signs(MEI_NAME)


@pytest.fixture(scope="module")
def authorities(tmp_path_factory):
    trust(folder := tmp_path_factory.mktemp("authorities"), GRID)
    trust(folder, SECOND)
    trust(folder, UNLISTED, listed_for=None)
    trust(folder, STALE, listed_for=-HOUR)
    return folder


@pytest.fixture(scope="module")
def door(cluster, authorities):
    def listens():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    [port] = free_ports(1)
    cluster.cli("account", "member", "mei", "/DC=org/DC=example/OU=Users/CN=Mei Chen", "--x509")
    cluster.client.put("/v1/settings", {"x509.port": str(port), "x509.authorities": str(authorities)})
    cluster.wait_until(listens)
    return f"{cluster.url.rpartition(':')[0]}:{port}"


@pytest.fixture
def sign_in(cluster, door, tmp_path):
    """Returns the answer, or None if the handshake was refused."""

    def ask(credential, account="", url=door):
        how = {"cert": credential and credential.saved(tmp_path), "headers": {"X-Rucio-Account": account}}
        try:
            return requests.get(f"{url}/auth/x509_proxy", verify=cluster.ca_file, timeout=60, **how)
        except requests.ConnectionError:
            return None

    return ask


@pytest.mark.parametrize("way", ["x509_proxy", "x509"])
def test_the_stock_client_signs_in(cluster, door, tmp_path, way):
    path = (MEI.proxy().proxy(LIMITED) if way == "x509_proxy" else MEI).saved(tmp_path)
    own = {"RUCIO_AUTH_TYPE": way, "X509_USER_PROXY": path, "RUCIO_CLIENT_CERT": path, "RUCIO_CLIENT_KEY": path}
    with Rucio(tmp_path, cluster.url, cluster.ca_file, "mei", **own) as job:
        config = tmp_path / "rucio.cfg"
        config.write_text(config.read_text().replace(f"auth_host = {cluster.url}", f"auth_host = {door}"))
        assert job.whoami()["account"] == "mei"
        assert [one["type"] for one in job.list_identities("mei") if "Chen" in one["identity"]] == ["X509"]


def test_an_extension_that_only_openssl_takes_does_no_harm(sign_in):
    spelt_out = x509.UnrecognizedExtension(x509.ObjectIdentifier("2.5.29.19"), bytes.fromhex("3003010100"))
    assert sign_in(GRID.signs(MEI_NAME, (spelt_out, True))).ok


def test_a_token_ends_with_its_proxy(sign_in):
    ends = parsedate_to_datetime(sign_in(MEI.proxy(lasts=HOUR)).headers["X-Rucio-Auth-Token-Expires"])
    assert 0.9 * HOUR < ends - datetime.now(UTC) <= HOUR


@pytest.mark.parametrize(
    "credential",
    [
        pytest.param(MEI.proxy(lasts=-HOUR), id="an expired proxy"),
        pytest.param(GRID.signs(MEI_NAME, lasts=-HOUR).proxy(), id="an expired certificate"),
        pytest.param(STRANGE.signs(MEI_NAME).proxy(), id="an unknown authority"),
        pytest.param(UNLISTED.signs(MEI_NAME).proxy(), id="no revocation list"),
        pytest.param(STALE.signs(MEI_NAME).proxy(), id="an outdated revocation list"),
        pytest.param(GRID.signs("CN=Raj").signs(MEI_NAME), id="signed by a person"),
        pytest.param(GRID.signs("CN=Raj").proxy(subject=MEI_NAME), id="a proxy in another's name"),
        pytest.param(MEI.proxy(lasts=-HOUR).proxy(), id="an expired proxy in the middle"),
        pytest.param(MEI.proxy(LAST_IN_ITS_CHAIN).proxy(), id="one proxy too many"),
        pytest.param(new_authority("Grid").signs(MEI_NAME).proxy(), id="an authority's namesake"),
    ],
)
def test_a_chain_that_does_not_hold_gets_no_connection(sign_in, credential):
    assert sign_in(credential) is None and sign_in(MEI.proxy()).ok


def test_each_other_refusal_says_why(cluster, sign_in):
    for answer, words in (
        (sign_in(None), "No certificate was shown"),
        (sign_in(MEI.proxy(INDEPENDENT).proxy()), "rights of its signer"),
        (sign_in(MEI.proxy(RESTRICTED)), "rights of its signer"),
        (sign_in(MEI.proxy(), "raj"), "may not act as this account"),
        (sign_in(GRID.signs("CN=Nobody,DC=org")), "/DC=org/CN=Nobody may not act as any account"),
        (sign_in(MEI.proxy(), url=cluster.url), "Set auth_host to port"),
    ):
        assert answer.status_code == 401 and words in answer.text


def signed_in(cluster, answer):
    return Http(cluster.url, cluster.ca_file, answer.headers["X-Rucio-Auth-Token"])


def test_a_new_revocation_list_takes_effect_by_itself_and_ends_its_tokens(cluster, authorities, sign_in):
    raj = GRID.signs("CN=Raj,DC=org")
    cluster.cli("account", "member", "raj", "CN=Raj,DC=org", "--x509")
    his, hers = signed_in(cluster, sign_in(raj.proxy())), signed_in(cluster, sign_in(MEI.proxy()))
    trust(authorities, GRID, raj)
    cluster.wait_until(lambda: sign_in(raj.proxy()) is None and sign_in(MEI.proxy()), every=0.5)
    cluster.wait_until(lambda: his("GET", "/accounts/whoami").status_code == 401)
    assert hers("GET", "/accounts/whoami").ok


def test_a_second_authority_needs_a_signing_policy_for_a_known_subject(cluster, authorities, sign_in):
    name, namesake = "CN=Omar,DC=net", SECOND.signs("CN=Omar,DC=net")
    cluster.cli("account", "member", "raj", name, "--x509")
    assert sign_in(GRID.signs(name)).ok
    assert (answer := sign_in(namesake)).status_code == 401 and "known from /CN=Grid" in answer.text
    policy = "access_id_CA X509 '/CN=Second'\ncond_subjects globus '\"/DC=net/*\"'\n"
    (authorities / "second.signing_policy").write_text(policy)
    cluster.wait_until(lambda: sign_in(namesake), every=0.5)


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3], ids=["1.2", "1.3"])
def test_a_client_that_would_resume_its_session_signs_in_or_is_told_why_not(cluster, door, tmp_path, version):
    tls, session = ssl.create_default_context(cafile=cluster.ca_file), None
    tls.maximum_version = version
    tls.load_cert_chain(MEI.proxy(LAST_IN_ITS_CHAIN).saved(tmp_path))
    for _ in range(8):  # Only the process that began a session could resume it.
        plain = socket.create_connection(("127.0.0.1", int(door.rpartition(":")[2])), timeout=60)
        with tls.wrap_socket(plain, server_hostname="localhost", session=session) as wire:
            wire.sendall(b"GET /auth/x509 HTTP/1.1\r\nHost: localhost\r\n\r\n")
            answer = HTTPResponse(wire)
            answer.begin()
            told = answer.status, b"resumed session" in answer.read()
            assert told == ((401, True) if wire.session_reused else (200, False))
            assert not (wire.session_reused and version is ssl.TLSVersion.TLSv1_3)
            session = wire.session
