from contextlib import suppress

from kestrel.cli import cli, output
from kestrel.client import Client
from kestrel.client.profile import login_file, saved_login
from kestrel.client.session import forget_sessions, session_beside
from kestrel.model.errors import CannotAuthenticate, KestrelError


@cli.command()
def logout() -> None:
    """Revoke the saved login's token, and forget it."""
    session_file = session_beside(login_file())
    try:
        if profile := saved_login():
            client = Client(profile, session_file=session_file, patience=5)
            if profile.refresh_token:
                client.anonymously("POST", "/v1/login/revoke", client.renewal())
            else:
                with suppress(CannotAuthenticate):  # It is dead already. An issuer says that with a success.
                    client.post("/v1/logout")
    except KestrelError as error:
        output.warn(f"The token was not revoked, and lasts until it expires. {error.message}")
    forget_sessions(session_file)
    login_file().unlink(missing_ok=True)
    output.show({"logged_in": False}, "Logged out.")
