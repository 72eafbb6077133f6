# Three ways to book too much

An independent test of pacing left these as leads.

- **A high share.** With a share of 1 and a burst of 50, slots took 84 of 100 replies, and two `narrow` rounds peaked at 95 and 97. Unforeseen replies may add 60% to the slots, so slots now take at most 0.6 of a budget. Such fleets lose up to 29% of their rate; the default share loses nothing.
- **A claim kept only 16 routers,** and precautions come first. It now keeps 96. A probe that passes more placed routers than that is still not booked at all of them.
- **A learned limit's burst** came from its rate, even above the configured burst. It no longer does.

`tests/budget/test_pacing.py` shows all three.
