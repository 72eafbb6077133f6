"""Where shards and the keeper run, and the processes that run them."""
