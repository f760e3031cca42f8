"""Every call's token is checked in the catalogue, merged with its neighbours'. Revocation is then instant."""

from kestrel.api.access import authentication


async def identify(self, request):
    return (await self._sessions(authentication.token_of(request))).caller


authentication.Authenticator.identify = identify
