def use_huge_pages() -> None:
    """For the rest of this process's life. Its small objects' memory is then never given back."""
