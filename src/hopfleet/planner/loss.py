"""The share of replies that are lost, from probes that had been answered before."""


class Loss:
    def __init__(self) -> None:
        self._repeats = self._lost = 0

    def count(self, repeats: int, *, lost: bool) -> None:
        self._repeats += repeats
        self._lost += lost

    @property
    def share(self) -> float:
        """It is taken to be high until more is known."""
        return (self._lost + 0.1) / (self._repeats + 10)

    @property
    def at_most(self) -> float:
        return (self._lost + 1) / (self._repeats + 100)
