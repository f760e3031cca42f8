"""A cluster's private certificate authority."""

import ipaddress
import shutil
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from kestrel.client.private_files import move_durably, write_private
from kestrel.launcher.directory import Identity

LOOPBACK = ("localhost", "127.0.0.1")
_AUTHORITY_LIFE = timedelta(days=3650)
_CERTIFICATE_LIFE = timedelta(days=825)
_CLOCK_SKEW = timedelta(days=7)


class Authority:
    """Kept in `folder`, and made there on first use.

    It is replaced in three steps, with all processes restarted after each, so that any two always trust each other.
    """

    def __init__(self, folder: Path) -> None:
        self._previous, self._current, self._next = (Identity(folder / age) for age in ("previous", "current", "next"))
        if not self._current.ca_file.exists() and not self._next.ca_file.exists():
            _create(self._current)
        self._load()

    @property
    def next_step(self) -> int:
        """Of three: trust a new key, sign with it, and distrust the old one."""
        return 2 if self._next.ca_file.exists() else 3 if self._previous.folder.exists() else 1

    def advance(self) -> None:
        if self.next_step == 1:
            _create(self._next)
        elif self.next_step == 2:
            move_durably(self._current.folder, self._previous.folder)
            self._load()
        else:
            shutil.rmtree(self._previous.folder)

    def trusted(self) -> bytes:
        ages = (self._previous, self._current, self._next)
        return b"".join(age.ca_file.read_bytes() for age in ages if age.ca_file.exists())

    def issue(self, folder: Path, hosts: Iterable[str] = LOOPBACK, *, name: str = "kestrel") -> Identity:
        """Writes a new key into `folder`, with a certificate that serves these hosts as a server or a client."""
        key = ec.generate_private_key(ec.SECP256R1())
        purposes = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        certificate = (
            _draft(name, key, _CERTIFICATE_LIFE, authority=False)
            .issuer_name(self._certificate.subject)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key()), critical=False)
            .add_extension(x509.SubjectAlternativeName([_host(host) for host in dict.fromkeys(hosts)]), critical=False)
            .add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
            .sign(self._key, hashes.SHA256())
        )
        identity = Identity(folder)
        _save(key, identity.key_file, certificate, identity.cert_file)
        write_private(identity.ca_file, self.trusted())
        return identity

    def _load(self) -> None:
        if not self._current.folder.exists():
            move_durably(self._next.folder, self._current.folder)
        self._certificate = x509.load_pem_x509_certificate(self._current.ca_file.read_bytes())
        key = serialization.load_pem_private_key(self._current.key_file.read_bytes(), None)
        assert isinstance(key, ec.EllipticCurvePrivateKey)
        self._key = key


def hosts_of(identity: Identity) -> set[str]:
    """The hosts that its certificate names, if it has one."""
    if not (identity.cert_file.exists() and identity.ca_file.exists()):
        return set()
    extensions = x509.load_pem_x509_certificate(identity.cert_file.read_bytes()).extensions
    return {str(name.value) for name in extensions.get_extension_for_class(x509.SubjectAlternativeName).value}


def end_of(identity: Identity) -> datetime:
    """That of its certificate, or of the authority that signed it."""
    own = x509.load_pem_x509_certificate(identity.cert_file.read_bytes())
    trusted = x509.load_pem_x509_certificates(identity.ca_file.read_bytes())
    return min(one.not_valid_after_utc for one in (own, *trusted) if one is own or one.subject == own.issuer)


def _create(files: Identity) -> None:
    key = ec.generate_private_key(ec.SECP256R1())
    name = f"Kestrel authority {x509.random_serial_number() % 16**8:08x}"
    draft = _draft(name, key, _AUTHORITY_LIFE, authority=True).issuer_name(_name(name))
    _save(key, files.key_file, draft.sign(key, hashes.SHA256()), files.ca_file)


def _draft(name: str, key: ec.EllipticCurvePrivateKey, life: timedelta, *, authority: bool) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=authority,
        crl_sign=authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(_name(name))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_SKEW)
        .not_valid_after(now + life)
        .add_extension(x509.BasicConstraints(ca=authority, path_length=None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _save(key: ec.EllipticCurvePrivateKey, key_file: Path, certificate: x509.Certificate, cert_file: Path) -> None:
    pem = serialization.Encoding.PEM
    write_private(key_file, key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))
    write_private(cert_file, certificate.public_bytes(pem))
