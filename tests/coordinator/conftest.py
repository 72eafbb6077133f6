from tests.store.conftest import cluster  # noqa: F401
