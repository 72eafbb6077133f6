"""How deep rounds draw on routers' buckets."""
