"""No cluster is given a port of another."""

import socket

import pytest

from kestrel.launcher.errors import LaunchError
from kestrel.launcher.processes import ports
from tests.support.ports import hold


def require_taken(monkeypatch, port):
    monkeypatch.setattr(ports, "_RANGE", range(port, port + 1))
    with pytest.raises(LaunchError, match="too few free ports"):
        ports.free_ports(1)


def test_a_port_that_is_in_use_at_another_address_is_not_free(monkeypatch):
    with socket.create_server(("127.0.0.11", 0)) as server:
        require_taken(monkeypatch, server.getsockname()[1])


def test_a_held_port_stays_its_servers_while_that_is_down(monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as server:
        hold([port := server.getsockname()[1]])
    require_taken(monkeypatch, port)
