"""Evidence that the prefixes behind one router share."""

from random import Random

ALL_ASKED = 32  # and after so many, the chance to be asked falls as more agree


class Pool:
    """One question, which each prefix could be asked at the price of a reply from that router.

    The longer all have answered alike the fewer are asked: some 1,100 of
    20,000, at random. One that differs ends this, and those that were spared are asked after all.
    """

    def __init__(self, random: Random) -> None:
        self._random = random
        self._alike = 0
        self._spared: list[int] | None = []

    def spares(self, prefix: int) -> bool:
        if self._spared is None or self._random.random() * self._alike < ALL_ASKED:
            return False
        self._spared.append(prefix)
        return True

    def agree(self) -> None:
        self._alike += 1

    def dissolve(self) -> list[int]:
        """Those that were spared. If there are none, the count only starts anew."""
        spared, self._alike = self._spared or [], 0
        if spared:
            self._spared = None
        return spared.copy()
