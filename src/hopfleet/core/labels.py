"""The operator's own words for interfaces, vantages, prefixes and pairs, such as a circuit's id."""

from collections.abc import Mapping

MAX_LABELS = 5_000_000
MAX_LABEL = 200  # characters; a longer one is cut


def vantage_key(name: str) -> str:
    """No name holds a slash. An address, a prefix and `AS64500` are their own keys."""
    return f"/{name}"


def pair_key(vantage: str, prefix: str) -> str:
    return f"/{vantage}/{prefix}"


def tidied(cell: str) -> str:
    """On one line, and with nothing that a terminal would act on."""
    label = " ".join(cell.split())[:MAX_LABEL]
    return label if label.isprintable() else "".join(c if c.isprintable() else "?" for c in label)


def pack(labels: Mapping[str, str]) -> bytes:
    """As sorted lines, so that millions need no decoding to be searched."""
    return b"".join(sorted(f"{key}\t{label}\n".encode() for key, label in labels.items() if label))


class Labels:
    def __init__(self, packed: bytes) -> None:
        self._lines = packed

    def get(self, key: str) -> str | None:
        lines, wanted, low, high = self._lines, f"{key}\t".encode(), 0, len(self._lines)
        while low < high:
            start = lines.rfind(b"\n", 0, (low + high) // 2) + 1
            end = lines.index(b"\n", start)
            if (line := lines[start:end]).startswith(wanted):
                return line[len(wanted) :].decode()
            low, high = (end + 1, high) if line < wanted else (low, start)
        return None

    def of_vantage(self, name: str) -> str | None:
        return self.get(vantage_key(name))

    def of_origin(self, asn: int | None) -> str | None:
        return self.get(f"AS{asn}") if asn else None

    def of_pair(self, vantage: str | None, prefix: str) -> str | None:
        """The watch list's, or else the target's."""
        return self.get(pair_key(vantage or "", prefix)) or self.get(prefix)
