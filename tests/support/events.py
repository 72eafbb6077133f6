"""Made-up events, and a webhook's receiver as a user would write one."""

import hashlib
import hmac
import json
import threading
from base64 import b64decode, b64encode
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer

from hopfleet.core.events import Event, Kind


def change(subject, state="down", at=1.8e9, **fields):
    fields = {"kind": Kind.LINK_DOWN if state else Kind.LINK_UP} | fields
    times = {"last_normal": at - 30, "first_seen": at - 5, "confirmed": at}
    return Event(subject=str(subject), state=state, **times, **fields)


def is_signed(headers, body, secret):
    key = b64decode(secret.removeprefix("whsec_"))
    signed = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
    expected = b64encode(hmac.new(key, signed, hashlib.sha256).digest()).decode()
    return headers["webhook-signature"] == f"v1,{expected}"


class Receiver(HTTPServer):
    """`status_for(event)` gives each answer."""

    def __init__(self, status_for):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}/hook"
        self.status_for = status_for
        self.taken = []  # headers and body

    @property
    def events(self):
        return [json.loads(body) for _, body in self.taken]


class _Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        status = self.server.status_for(json.loads(body))
        if status < 300:
            self.server.taken.append((self.headers, body))
        self.send_response(status)
        self.send_header("Location", "/elsewhere")
        self.end_headers()

    def do_GET(self):
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


@contextmanager
def receiving(status_for=lambda _: 204):
    with Receiver(status_for) as receiver:
        threading.Thread(target=receiver.serve_forever, args=(0.02,), daemon=True).start()
        try:
            yield receiver
        finally:
            receiver.shutdown()
