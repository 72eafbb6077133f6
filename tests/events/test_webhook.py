import asyncio

import pytest

from hopfleet.core.errors import HopfleetError
from hopfleet.events.webhook import Webhook
from hopfleet.net.authority import make_credentials
from tests.support.events import change, is_signed, receiving

EVENT = change("a", id=7, near="2001:db8::1", far="2001:db8::2")


def test_a_post_is_signed_and_has_words_for_a_chat(tmp_path):
    make_credentials(tmp_path)
    with receiving() as receiver:
        asyncio.run(Webhook(receiver.url, tmp_path).post(EVENT))
    assert is_signed(*receiver.taken[0], (tmp_path / "webhook.secret").read_text())
    assert receiver.events[0]["text"] == "link 2001:db8::1 > 2001:db8::2 is down"


@pytest.mark.parametrize("status", [302, 401, 500])
def test_only_a_2xx_takes_it(tmp_path, status):
    make_credentials(tmp_path)
    with receiving(lambda _: status) as receiver, pytest.raises(HopfleetError, match=str(status)):
        asyncio.run(Webhook(receiver.url, tmp_path).post(EVENT))
