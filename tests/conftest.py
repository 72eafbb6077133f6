def pytest_collection_modifyitems(config, items):
    """Each worker starts with an equal run of the tests. The longest go to the runs' heads."""
    workers = getattr(config, "workerinput", {}).get("workercount", 1)
    longest = [item for item in items if item.get_closest_marker("longest")]
    total, start = len(items), 0
    items[:] = [item for item in items if not item.get_closest_marker("longest")]
    for left in range(workers, workers - len(longest), -1):
        items.insert(start, longest.pop(0))
        start += (total - start) // left if left > 1 else 0
