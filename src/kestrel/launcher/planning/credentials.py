"""The certificates and passwords of a local cluster, or of all the machines in a deployment's folder."""

import configparser
import io
import secrets
from urllib.parse import urlsplit

from kestrel.client.private_files import write_private
from kestrel.launcher.directory import Directory
from kestrel.launcher.planning.certificates import LOOPBACK, Authority, hosts_of
from kestrel.launcher.planning.plan import Plan


def new_password() -> str:
    return secrets.token_hex(20)


def authorities(home: Directory) -> tuple[Authority, Authority]:
    """That of the services, and that of etcd and Patroni."""
    return Authority(home.authority(home.identity)), Authority(home.authority(home.consensus_identity))


def replace_authorities(home: Directory) -> int:
    """Takes the next step, and returns its number. One that failed before all was issued is taken again."""
    both, unfinished = authorities(home), home.authority(home.identity).with_name("unfinished-step")
    step = int(unfinished.read_text()) if unfinished.exists() else both[0].next_step
    write_private(unfinished, str(step))
    for authority in both:
        if authority.next_step == step:
            authority.advance()
    issue_certificates(home, renew=True)
    unfinished.unlink()
    return step


def issue_certificates(home: Directory, *, renew: bool) -> None:
    """Without `renew`, a certificate that is there stays, if it names the right hosts."""
    service, consensus = authorities(home)
    plans = [(machine, Plan.load(machine)) for machine in home.machines()]
    api_hosts = {plan.host.lower() for _, plan in plans if "api" in plan.roles}
    for machine, plan in plans:
        hosts = [plan.host, *LOOPBACK]
        issuer, *others = (str(urlsplit(url).hostname) for url in plan.api_urls)
        public = [issuer, *(name for name in others if name not in api_hosts)] if "api" in plan.roles else []
        wanted = [(service, machine.identity, hosts + public)]
        if any(group.nodes for group in plan.groups(machine)):
            wanted.append((consensus, machine.consensus_identity, hosts))
        for authority, identity, names in wanted:
            if renew or not hosts_of(identity).issuperset(names):
                authority.issue(identity.folder, names)
    write_private(home.identity.ca_file, service.trusted())


def write_client_config(
    directory: Directory, api_urls: list[str], root_password: str, *, replace_login: bool = False
) -> None:
    """The user's own changes, such as a new password, are kept. Paths follow the folder if it has moved."""
    config = configparser.ConfigParser(interpolation=None)
    login = {"auth_type": "userpass", "account": "root", "username": "root", "password": root_password}
    config["client"] = login
    config.read(directory.client_config, encoding="utf-8-sig")
    config["client"].update(
        login if replace_login else {},
        rucio_host=api_urls[0],
        auth_host=api_urls[0],
        kestrel_hosts=" ".join(api_urls),
        ca_cert=str(directory.identity.ca_file),
        auth_token_file_path=str(directory.root / "rucio-token"),
    )
    config.write(text := io.StringIO())
    write_private(directory.client_config, text.getvalue())
