"""The address from which a call comes."""

from contextlib import suppress
from ipaddress import IPv4Address, IPv6Address, ip_address, ip_network

from kestrel.model.units import Network
from kestrel.net.server import Request


def origin_of(request: Request, proxies: tuple[Network, ...]) -> str:
    return nearest_stranger(request.remote or "", request.header("x-forwarded-for"), proxies)


def nearest_stranger(peer: str, forwarded_for: str, proxies: tuple[Network, ...]) -> str:
    """The nearest address that is not one of our proxies. Each adds its own peer last, and the rest may be forged."""
    origin = peer
    with suppress(ValueError):
        for hop in [peer, *reversed(forwarded_for.split(","))]:
            address = _address(hop.strip())
            # One IPv6 machine can choose any address of its /64.
            origin = str(address if address.version == 4 else ip_network((address, 64), strict=False))
            if not any(address in network for network in proxies):
                break
    return origin


def _address(text: str) -> IPv4Address | IPv6Address:
    address = ip_address(text.partition("%")[0])
    return (address.ipv4_mapped or address) if isinstance(address, IPv6Address) else address
