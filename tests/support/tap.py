"""Stands between agents and an emulator on loopback, and notes every probe."""

import ipaddress
import selectors
import socket
import struct
import threading

from hopfleet.net import split_address

_SO_TIMESTAMPNS = 35
_TIMESPEC = struct.Struct("ll")


class Tap:
    def __init__(self, gateway):
        self.probes = []  # when the kernel took each, however late this thread is, and its target
        self._gateway, self._backs = split_address(gateway), {}
        self._selector, self._is_closed = selectors.DefaultSelector(), threading.Event()
        self._front = self._listen(agent=None)
        self._front.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
        self.address = f"127.0.0.1:{self._front.getsockname()[1]}"
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def _listen(self, agent):
        sock = socket.socket(type=socket.SOCK_DGRAM)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        sock.bind(("127.0.0.1", 0))
        self._selector.register(sock, selectors.EVENT_READ, agent)
        return sock

    def _run(self):
        while not self._is_closed.is_set():
            for key, _ in self._selector.select(0.1):
                packet, ancillary, _, sender = key.fileobj.recvmsg(1 << 16, 64)
                if key.data:
                    self._front.sendto(packet, key.data)
                    continue
                seconds, nanoseconds = _TIMESPEC.unpack(ancillary[0][2])
                self.probes.append(
                    (seconds + nanoseconds / 1e9, ipaddress.ip_address(packet[24:40]))
                )
                if sender not in self._backs:
                    self._backs[sender] = self._listen(sender)
                self._backs[sender].sendto(packet, self._gateway)

    def close(self):
        self._is_closed.set()
        self._thread.join()
        for sock in self._front, *self._backs.values():
            sock.close()
        self._selector.close()
