"""Clients that never finish their requests."""

import resource
import socket
import subprocess
import sys
from contextlib import ExitStack
from urllib.parse import urlsplit

from hopfleet.client import Client

FILES = 1024


def test_stalled_requests_keep_nobody_out_and_are_timed_out(maps):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    serve = sys.executable, "-m", "hopfleet", "serve", f"--map={maps[0]}", "--listen=127.0.0.1:0"
    command = "sh", "-c", f'ulimit -n {FILES}; exec "$@"', "sh", *serve
    with ExitStack() as stack:
        server = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        stack.callback(server.kill)
        url = server.stdout.readline().split()[1]
        for _ in range(FILES + 76):
            stalled = socket.create_connection(("127.0.0.1", urlsplit(url).port), timeout=30)
            stack.enter_context(stalled).sendall(b"GET /v1/maps HTTP/1.1\r\nHost: localhost\r\n")
        assert Client(url, timeout_s=5).manifest().version == 1
        assert stalled.recv(1) == b""
