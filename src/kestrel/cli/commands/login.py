import os
from pathlib import Path

import click
import msgspec

from kestrel.cli import cli, output
from kestrel.cli.arguments import password_option, read_password
from kestrel.client import Client, Profile, browser_login
from kestrel.client.private_files import write_private
from kestrel.client.profile import login_file


@cli.command()
@click.argument("urls", metavar="URL...", nargs=-1, required=True)
@click.option("--username", "-u", help="Sign in with a password, even if the server has an issuer.")
@click.option("--issuer", help="Where to sign in, if not at the server's first issuer: its URL, or some of that.")
@click.option("--account", help="A group account to act as.")
@password_option
@click.option("--token-file", type=click.Path(dir_okay=False, path_type=Path), help="Use this OpenID Connect token.")
@click.option("--ca-file", type=click.Path(dir_okay=False, resolve_path=True), help="A private certificate authority.")
@click.option("--keep-password", is_flag=True, help="Save the password too, so that the login never expires.")
def login(
    urls: tuple[str, ...],
    username: str | None,
    issuer: str | None,
    account: str | None,
    password_stdin: bool,
    token_file: Path | None,
    ca_file: str | None,
    keep_password: bool,
) -> None:
    """Log in, and save the token in a file that only you can read.

    If the server has an OpenID Connect issuer, you sign in there with any browser, and the login renews itself.
    Give several URLs of one cluster to fail over between them.
    """
    otherwise = username or password_stdin or keep_password or token_file
    if issuer and otherwise:
        raise click.UsageError("--issuer signs in by browser, so give no user name, password or token.")
    by_browser = None if otherwise else _by_browser(Profile(urls, account=account, ca_file=ca_file), issuer)
    if by_browser:
        profile = by_browser
    elif token_file:
        profile = Profile(
            urls, account=account, token=token_file.read_text(encoding="utf-8-sig").strip(), ca_file=ca_file
        )
    else:
        username = username or click.prompt("User name", err=True)
        password = read_password("Password", password_stdin)
        profile = Profile(urls, username, password, account, ca_file=ca_file)
    with Client(profile) as client:
        account = client.whoami()
        saved = msgspec.structs.replace(
            profile,
            token=client.token(),
            refresh_token=client.renewal()["refresh_token"],
            password=profile.password if keep_password else None,
        )
    write_private(login_file(), msgspec.json.encode(saved), durable=False)
    output.show({"account": account, "urls": urls}, f"Logged in to {client.url} as {account}.")
    if os.environ.get("KESTREL_DIR"):
        output.warn("KESTREL_DIR is set and takes precedence. Unset it to use this login.")


def _by_browser(profile: Profile, issuer: str | None) -> Profile | None:
    def show(url: str, code: str) -> None:
        output.warn(output.inline(f"Open {url} in a browser, and sign in with the code {code}."))

    with Client(profile) as client:
        return browser_login.sign_in(client, issuer, show) if issuer or browser_login.is_offered(client) else None
