"""A proxy may serve each fleet's API under a path of its own."""

from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread

import pytest
from playwright.sync_api import expect

from hopfleet.client import Client, NotFound
from hopfleet.core.errors import InputError
from tests.support.maps import ip


@pytest.fixture
def proxy():
    """Its address, and the paths that it was asked for. It has none of them."""
    asked = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            asked.append(self.path)
            self.send_error(404)

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.serve_forever, args=[0.01]).start()
        yield f"127.0.0.1:{server.server_port}", asked
        server.shutdown()


@pytest.mark.parametrize("scheme", ["http://", ""])
@pytest.mark.parametrize(
    ("written", "sent"),
    [
        ("/west", "/west"),
        ("/fleets/west/#map=2", "/fleets/west"),
        ("/süd ost/a%2Fb", "/s%C3%BCd%20ost/a%2Fb"),
        ("/", ""),
    ],
)
def test_requests_go_under_the_addresss_path(proxy, scheme, written, sent):
    address, asked = proxy
    with pytest.raises(NotFound):
        Client(f"{scheme}{address}{written}").versions()
    assert asked == [f"{sent}/v1/maps"]


def test_an_address_with_a_query_is_refused(proxy):
    address, asked = proxy
    with pytest.raises(InputError, match="query"):
        Client(f"http://{address}/?fleet=west").versions()
    assert not asked


def test_the_page_asks_under_its_own_path(page, url):
    def pass_on(route):
        path = route.request.url.removeprefix(url)
        if path.startswith("/west/"):
            route.fulfill(response=route.fetch(url=url + path.removeprefix("/west")))
        else:
            strays.append(path)
            route.abort()

    strays = []
    page.route("**/*", pass_on)
    page.goto(f"{url}/west/")
    expect(page.locator("#path")).to_contain_text(ip(1))
    page.unroute_all(behavior="ignoreErrors")
    assert not strays
