"""A TAP device that leads to one vantage's gateway, so that unmodified tools can probe."""

import fcntl
import select
import socket
import struct
import subprocess
from pathlib import Path
from typing import NoReturn, Self

from hopfleet.core.addresses import Address, parse, text
from hopfleet.core.errors import HopfleetError
from hopfleet.lab.emulator.sockets import resolve
from hopfleet.packets import wire

ROUTES = ("2001:db8::/32", "3fff::/20")  # all of an emulated network, and nothing that is real
ROUTER = parse("fe80::1")
ROUTER_MAC, OWN_MAC = bytes.fromhex("020000000001"), bytes.fromhex("020000000002")

_TUNSETIFF, _IFF_TAP, _IFF_NO_PI = 0x400454CA, 0x0002, 0x1000
_IPV6_ETHERTYPE = b"\x86\xdd"
_ETHERNET_BYTES = 14
_SOLICITATION, _ADVERTISEMENT = 135, 136


def ip_batch(device: str, vantage: Address) -> str:
    """The input of `ip -batch` that brings a device up, with its address and routes."""
    commands = [
        f"link set dev {device} address {OWN_MAC.hex(':')} up",
        f"address add {text(vantage)}/128 dev {device} nodad",
        *(f"route add {route} via {text(ROUTER)} dev {device}" for route in ROUTES),
    ]
    return "\n".join(commands)


class Tap:
    """A context manager. The device and its routes go when it closes, or the process ends."""

    def __init__(self, name: str, vantage: Address, gateway: str) -> None:
        self._name, self._vantage, self._gateway = name, vantage, resolve(gateway)

    def __enter__(self) -> Self:
        self._tunnel = socket.socket(type=socket.SOCK_DGRAM)
        self._device = Path("/dev/net/tun").open("r+b", buffering=0)
        request = struct.pack("16sH22x", self._name.encode(), _IFF_TAP | _IFF_NO_PI)
        made = fcntl.ioctl(self._device, _TUNSETIFF, request)
        name = made[:16].rstrip(b"\0").decode()
        done = subprocess.run(
            ["ip", "-batch", "-"],
            input=ip_batch(name, self._vantage),
            text=True,
            capture_output=True,
        )
        if done.returncode:
            self.__exit__()
            raise HopfleetError(f"{name} cannot be configured: {done.stderr.splitlines()[0]}")
        return self

    def __exit__(self, *_: object) -> None:
        self._device.close()
        self._tunnel.close()

    def run(self) -> NoReturn:
        while True:
            ready, _, _ = select.select([self._device.fileno(), self._tunnel.fileno()], [], [])
            if self._tunnel.fileno() in ready:
                packet, sender = self._tunnel.recvfrom(0xFFFF)
                if sender == self._gateway:
                    self._deliver(packet)
            if self._device.fileno() in ready:
                self._forward(self._device.read(0xFFFF))

    def _forward(self, frame: bytes) -> None:
        packet = frame[_ETHERNET_BYTES:]
        if frame[12:14] != _IPV6_ETHERTYPE or len(packet) <= wire.HEADER_BYTES:
            return
        if packet[6] == wire.ICMPV6 and packet[40] == _SOLICITATION:
            if packet[48:64] == ROUTER:
                self._deliver(_advertisement(packet[8:24]))
        elif frame[:6] == ROUTER_MAC:
            self._tunnel.sendto(packet, self._gateway)

    def _deliver(self, packet: bytes) -> None:
        self._device.write(OWN_MAC + ROUTER_MAC + _IPV6_ETHERTYPE + packet)


def _advertisement(asker: Address) -> bytes:
    """RFC 4861, 4.4: flagged as a router's, solicited and overriding, with a link-layer address."""
    body = b"\xe0\0\0\0" + ROUTER + b"\x02\x01" + ROUTER_MAC
    message = wire.icmpv6(ROUTER, asker, _ADVERTISEMENT, 0, body)
    return wire.ipv6(ROUTER, asker, wire.ICMPV6, message, hop_limit=255)
