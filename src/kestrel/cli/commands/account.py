import click

from kestrel.cli import cli, connect, output
from kestrel.cli.arguments import confirm, password_option, read_password, yes_option
from kestrel.client import route
from kestrel.model.errors import NotFound


@cli.group()
def account() -> None:
    """Manage accounts and who may use them."""


@account.command("list")
def list_accounts() -> None:
    """List the accounts."""
    output.listing(
        connect().stream("GET", "/accounts"),
        ["account", "type", "email"],
        lambda one: [one["account"], one["type"].lower(), one["email"]],
    )


@account.command()
@click.argument("name", metavar="[ACCOUNT]", required=False)
def show(name: str | None) -> None:
    """Show an account. The default is your own."""
    client = connect()
    one = client.get(route("accounts", name or "whoami"))
    one["scopes"] = client.get(route("accounts", one["account"], "scopes"))
    shown = {
        "Account": one["account"],
        "Type": one["account_type"].lower(),
        "Status": one["status"].lower(),
        "Email": one["email"],
        "Scopes": ", ".join(one["scopes"]) or "none",
    }
    output.show(one, lambda _: output.fields(shown))


@account.command()
@click.argument("name", metavar="ACCOUNT")
@click.option("--type", "kind", type=click.Choice(["user", "group", "service"]), default="user", show_default=True)
@click.option("--email")
def add(name: str, kind: str, email: str | None) -> None:
    """Add an account."""
    connect().post(route("accounts", name), {"type": kind.upper(), "email": email})
    way_in = f"kestrel account member {name} USERNAME" if kind == "group" else f"kestrel account password {name}"
    output.show(
        {"account": name},
        f"Added {name}. It still needs a way in, a scope and a quota:\n  {way_in}\n"
        f"  kestrel scope add {name} --owner {name}\n  kestrel quota set {name} EXPRESSION SIZE",
    )


@account.command()
@click.argument("username", metavar="[USERNAME]", required=False)
@password_option
def password(username: str | None, password_stdin: bool) -> None:
    """Change your password or, as an administrator, set someone's.

    That person's tokens are revoked. Without a USERNAME, standard input gives the old password and then the new.
    """
    old = None if username else read_password("Old password", password_stdin)
    new = read_password("New password", password_stdin, twice=True)
    try:
        connect().put("/v1/password", {"username": username, "old_password": old, "password": new})
    except NotFound:  # A first password, for the person who has an account of that name.
        connect().post(route("accounts", username, "identities"), {"identity": username, "password": new})
    output.show({"username": username}, f"The password{f' of {username}' if username else ''} is set.")


@account.command()
@click.argument("name", metavar="ACCOUNT")
@click.argument("identity")
@click.option("--oidc", is_flag=True, help="IDENTITY is 'SUB=subject, ISS=issuer' and not a user name.")
@click.option("--x509", is_flag=True, help="IDENTITY is a certificate's subject, such as '/DC=org/CN=Mei'.")
@click.option("--remove", is_flag=True, help="Take the right away.")
@click.option("--by-group", is_flag=True, help="Only while their issuer lists them in its group. It lifts a removal.")
def member(name: str, identity: str, oidc: bool, x509: bool, remove: bool, by_group: bool) -> None:
    """Let someone act as an account."""
    body = {"identity": identity, "authtype": "OIDC" if oidc else "X509" if x509 else "USERPASS", "by_group": by_group}
    connect().call("DELETE" if remove else "POST", route("accounts", name, "identities"), body)
    result = {"account": name, "identity": identity, "member": not remove}
    output.show(result, f"{identity} may {'no longer' if remove else 'now'} act as {name}.")


@account.command()
@click.argument("name", metavar="ACCOUNT")
@click.option("--undo", is_flag=True, help="Make it active again.")
def suspend(name: str, undo: bool) -> None:
    """Shut an account out. Its rules stay in force.

    Its tokens are revoked for good. A person whose own account it is cannot act as their groups meanwhile.
    """
    status = "ACTIVE" if undo else "SUSPENDED"
    connect().put(route("accounts", name), {"status": status})
    output.show({"account": name, "status": status}, f"{name} is now {status.lower()}.")


@account.command()
@click.argument("name", metavar="ACCOUNT")
@click.option(
    "--lift",
    is_flag=True,
    help="After a revocation, a suspension or a removal, let in again those whose OpenID Connect tokens have no "
    "auth_time. For an issuer that was dropped, give its URL in place of ACCOUNT.",
)
@yes_option
def revoke(name: str, lift: bool, yes: bool) -> None:
    """Revoke every token of an account, minted ones too. Its people may sign in again."""
    if lift:
        risk = "A stolen login with no auth_time would work again."
        confirm(f"{risk} Have the earlier sign-ins been ended at the issuer?", yes, final=True)
        if "://" in name:
            connect().delete("/v1/revocations", {"issuer": name})
            return output.show({"issuer": name, "revoked": False}, f"Tokens of {name} with no auth_time count again.")
        connect().delete(route("v1", "revocations", name))
        return output.show({"account": name, "revoked": False}, f"Tokens with no auth_time may act as {name} again.")
    connect().delete(route("v1", "tokens", name))
    output.show(
        {"account": name, "revoked": True},
        f"The tokens of {name} are revoked.\nAnyone whose OpenID Connect tokens have no auth_time stays out. "
        f"Revoke theirs at the issuer, and then: kestrel account revoke {name} --lift",
    )
