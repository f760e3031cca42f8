from kestrel.cli import cli, output
from kestrel.client import Client
from kestrel.client.profile import login_file, saved_login
from kestrel.client.session import session_file
from kestrel.model.errors import CannotAuthenticate, KestrelError


@cli.command()
def logout() -> None:
    """Revoke the saved login's token, and forget it."""
    try:
        if profile := saved_login():
            try:
                Client(profile, remember=True, patience=5).post("/v1/logout")
            finally:
                session_file(profile).unlink(missing_ok=True)
    except CannotAuthenticate:
        pass
    except KestrelError as error:
        output.warn(f"The token was not revoked, and lasts until it expires. {error.message}")
    login_file().unlink(missing_ok=True)
    output.show({"logged_in": False}, "Logged out.")
