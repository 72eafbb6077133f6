"""Events once they are confirmed: which are kept, how they read, and their way to a webhook."""
