"""The hottest routers' load over a round, so that a page opened late can still draw it."""

from collections import Counter

from hopfleet.api.answers import History, LoadSeries
from hopfleet.core.status import FleetStatus, RoundStatus

SAMPLE_S = 1.0
MAX_SAMPLES = 400  # about one for every other pixel of a chart
MAX_SERIES = 6


class Recorder:
    """Keeps a whole round by halving its resolution whenever it is full."""

    def __init__(self) -> None:
        self._samples: list[tuple[float, RoundStatus]] = []
        self._spacing_s = 0.0

    def record(self, status: FleetStatus) -> None:
        if status.round is None:
            return
        if self._samples and self._samples[-1][1].number != status.round.number:
            self._samples, self._spacing_s = [], 0.0
        if not self._samples or abs(status.time - self._samples[-1][0]) >= self._spacing_s:
            self._samples.append((status.time, status.round))
        if len(self._samples) > MAX_SAMPLES:
            del self._samples[1::2]
            self._spacing_s = 2 * max(self._spacing_s, SAMPLE_S)

    def history(self) -> History:
        rounds = [round_ for _, round_ in self._samples]
        loads = [{load.identity: load for load in round_.hottest} for round_ in rounds]
        newest = {identity: load for sample in loads for identity, load in sample.items()}
        used: Counter[str] = Counter()
        for round_ in rounds:
            for load in round_.hottest:
                used[load.identity] += round(1000 * load.replies_per_s / load.rate)
        series = [
            LoadSeries(
                identity,
                newest[identity].name,
                newest[identity].rate,
                [round(at[identity].replies_per_s, 1) if identity in at else None for at in loads],
                newest[identity].asked,
                newest[identity].replies,
            )
            for identity, _ in used.most_common(MAX_SERIES)
        ]
        return History(
            rounds[-1].number if rounds else None,
            [time for time, _ in self._samples],
            [round(round_.probes_per_s, 1) for round_ in rounds],
            series,
        )
