import os
from pathlib import Path

import click
import msgspec

from kestrel.cli import cli, output
from kestrel.cli.arguments import password_option, read_password
from kestrel.client import Client, Profile
from kestrel.client.private_files import write_private
from kestrel.client.profile import login_file


@cli.command()
@click.argument("urls", metavar="URL...", nargs=-1, required=True)
@click.option("--username", "-u", help="Asked for if not given.")
@click.option("--account", help="A group account to act as.")
@password_option
@click.option("--token-file", type=click.Path(dir_okay=False, path_type=Path), help="Use this OpenID Connect token.")
@click.option("--ca-file", type=click.Path(dir_okay=False, resolve_path=True), help="A private certificate authority.")
@click.option("--keep-password", is_flag=True, help="Save the password too, so that the login never expires.")
def login(
    urls: tuple[str, ...],
    username: str | None,
    account: str | None,
    password_stdin: bool,
    token_file: Path | None,
    ca_file: str | None,
    keep_password: bool,
) -> None:
    """Log in, and save the token in a file that only you can read.

    Give several URLs of one cluster to fail over between them.
    """
    if token_file:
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
            profile, token=client.token(), password=profile.password if keep_password else None
        )
    write_private(login_file(), msgspec.json.encode(saved), durable=False)
    output.show({"account": account, "urls": urls}, f"Logged in to {client.url} as {account}.")
    if os.environ.get("KESTREL_DIR"):
        output.warn("KESTREL_DIR is set and takes precedence. Unset it to use this login.")
