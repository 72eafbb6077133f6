"""The keeper: the one process of a round that holds the calendar and the identities."""
