"""Which addresses are one router: generously for budgets, strictly for the map. No I/O."""
