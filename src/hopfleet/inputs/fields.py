"""Single values. Each parser raises ValueError with the cause."""

import ipaddress
import re
import unicodedata
from collections.abc import Sequence
from socket import AF_INET6, inet_pton

from hopfleet.core.addresses import Address
from hopfleet.core.job import Prefix
from hopfleet.inputs.source import Source

MAX_NAME_BYTES = 200  # names become parts of file names
MAX_ASN = 0xFFFFFFFF

LENGTHS = {str(length): length for length in range(129)}
IPV6 = re.compile(r"[0-9a-f:]{0,37}::|[0-9a-f]{1,4}(:[0-9a-f]{1,4}){7}", re.IGNORECASE)
# Within free text, where `std::map` and 12:30:05 are none.
_GROUPS = r"[0-9a-f]{1,4}(?::[0-9a-f]{1,4})"
MENTION = re.compile(
    rf"(?<![0-9a-z])(?:{_GROUPS}{{0,6}}::(?:{_GROUPS}{{0,6}})?|{_GROUPS}{{7}})(?:/\d+)?",
    re.IGNORECASE,
)
# The start of a cell that a spreadsheet would run. In CSV files it is guarded by one more quote.
FORMULA = r"^('*[=+\-@])"
_NOTHING = {"", "-", "na", "n/a", "nan", "none", "null", "unknown"}
_NUMBER = re.compile(r"\d+([.,]\d+)?(e[+-]?\d{1,2})?", re.IGNORECASE)
_THOUSANDS = re.compile(r"[1-9]\d{0,2}[.,]\d{3}")


class IPv4Error(ValueError):
    """A well-formed IPv4 address or prefix, which some files may hold."""


def quote(text: str) -> str:
    return repr(text if len(text) <= 60 else text[:57] + "...")


def split_prefix(text: str) -> tuple[Address, int]:
    """The address and length as written. A bare address is a /128."""
    address, slash, length = text.strip().partition("/")
    try:
        return inet_pton(AF_INET6, address), LENGTHS[length] if slash else 128
    except KeyError:
        raise ValueError(f"{quote(text.strip())} needs a length from 0 to 128") from None
    except (OSError, ValueError):
        raise _not_ipv6(text.strip()) from None


def _not_ipv6(text: str) -> ValueError:
    if not text:
        return ValueError("the address or prefix is missing")
    try:
        ipaddress.IPv4Interface(text)
    except ValueError:
        return ValueError(f"{quote(text)} is not an IPv6 address or prefix")
    return IPv4Error(f"{text} is IPv4, and only IPv6 is traced")


def skip_ipv4(source: Source, cells: Sequence[str]) -> None:
    if any(IPV6.match(cell.strip()) or MENTION.search(cell) for cell in cells):
        raise ValueError("IPv4 lines are skipped, but this one holds IPv6 too; give that a line")
    source.notes["IPv4 lines skipped"] += 1


def parse_prefix(text: str) -> Prefix:
    """A prefix with its host bits cleared, or an address as a /128."""
    return masked(*split_prefix(text))


def masked(address: Address, length: int) -> Prefix:
    host_bits = 128 - length
    return Prefix((int.from_bytes(address) >> host_bits << host_bits).to_bytes(16), length)


def parse_number(text: str, what: str) -> float | None:
    """None when the cell is empty."""
    text = text.strip()
    if not text:
        return None
    if _THOUSANDS.fullmatch(text):
        raise ValueError(f"{what} {text!r} is ambiguous: write no thousands separator")
    if not _NUMBER.fullmatch(text):
        raise ValueError(f"{what} {quote(text)} is not a plain positive number")
    return float(text.replace(",", "."))


def parse_asn(text: str) -> int:
    """0 when unknown. Of several origins joined by `_`, the first."""
    digits = text.strip().lower()
    if digits in _NOTHING:
        return 0
    asn = parse_number(digits.removeprefix("as").partition("_")[0], "AS number") or 0.0
    if not asn.is_integer() or asn > MAX_ASN:
        raise ValueError(f"{quote(text.strip())} is not a plain 32-bit AS number")
    return int(asn)


def unguarded(cell: str) -> str:
    return cell.removeprefix("'") if re.match(FORMULA, cell) else cell


def parse_name(text: str, what: str) -> str:
    name = unicodedata.normalize("NFC", text.strip())
    if not name:
        raise ValueError(f"the {what} has no name")
    if "\ufffd" in name:
        raise ValueError(f"{what} {quote(name)} is not UTF-8; save the file in that encoding")
    if any(unicodedata.category(character) == "Cc" for character in name):
        raise ValueError(f"{what} {quote(name)} holds a control character")
    if len(name.encode()) > MAX_NAME_BYTES:
        raise ValueError(f"{what} {quote(name)} is longer than {MAX_NAME_BYTES} bytes")
    return name
