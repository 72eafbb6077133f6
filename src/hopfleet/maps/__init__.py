"""Published maps: building one from a round's findings, and the questions that it answers."""
