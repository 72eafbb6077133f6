"""Posts events to a URL, signed as in the Standard Webhooks specification."""

import hmac
import time
from base64 import b64encode
from pathlib import Path

import aiohttp
import msgspec

from hopfleet.core.events import Event
from hopfleet.events.render import headline
from hopfleet.net import Unavailable
from hopfleet.net.tokens import webhook_key

TIMEOUT_S = 10.0


class Webhook:
    def __init__(self, url: str, credentials: Path) -> None:
        self._url, self._credentials = url, credentials

    async def post(self, event: Event) -> None:
        """Raise HopfleetError unless it is taken. The URL may be a secret, so none names it."""
        text = headline(event).replace("<", "&lt;")  # or a label could call a whole channel
        body = msgspec.json.encode(msgspec.structs.asdict(event) | {"text": text})
        # With the time, since a fleet that was put back to a backup gives out its ids again.
        name, now = f"event_{event.id}_{event.confirmed:.0f}", f"{time.time():.0f}"
        signed = f"{name}.{now}.".encode() + body
        signature = hmac.digest(webhook_key(self._credentials), signed, "sha256")
        headers = {
            "Content-Type": "application/json",
            "webhook-id": name,
            "webhook-timestamp": now,
            "webhook-signature": f"v1,{b64encode(signature).decode()}",
        }
        timeout = aiohttp.ClientTimeout(TIMEOUT_S)
        try:
            async with aiohttp.request(
                "POST",
                self._url,
                data=body,
                headers=headers,
                allow_redirects=False,
                timeout=timeout,
            ) as response:
                status = response.status
        except (aiohttp.ClientError, OSError, ValueError) as error:
            cause = getattr(error, "strerror", None) or type(error).__name__
            raise Unavailable(f"no answer: {cause}") from None
        if not 200 <= status < 300:
            raise Unavailable(f"it answers with status {status}")
