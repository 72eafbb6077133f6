def use_own_heap() -> None:
    """For the rest of the process. The memory of small objects then serves only their size."""
