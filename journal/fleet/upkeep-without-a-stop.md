# Upkeep without a stop

## Upgrades

msgspec skips fields that it does not know, and fills in defaults for those that are missing. So no negotiation was built. What two releases need is a rule:
only a field with a default may come or go, and in an array only at its end. `tests/net/test_messages.py` holds every call to it.
A named tuple cannot grow, and neither can an enumeration. Bytes that are packed by hand, such as bookings, are not checked.

The test of real processes has no second release to run yet. It stands one in that adds a field to every message.

## Backups

Copying one replica's directory while it runs can miss what the other two confirmed. So a backup does what a replica does that catches up: it takes all from a majority.
Replicas answer at different moments, so that can have record 8 and lack record 7, which after a restore would pass for a loss. The copy is therefore read back,
and topped up until its logs have no gap.

## From three replicas to five

Majorities of three and of five need not meet: {a, b} and {c, d, e}.

| option | |
|---|---|
| stop, and restore a backup on five | what there was |
| a rolling restart with the longer file | a shard that was cut off could return, and be confirmed by {a, b} after a successor had fenced {c, d, e} |
| one replica at a time, by way of four | etcd's guards need an odd number |
| votes carry the list (chosen) | a caller that hears a longer list counts by it from that very call. Newcomers start only when all three give it |

Between accepting the newcomers and their catching up, all three old replicas are needed. With 28 maps that could be an hour, so the newcomers copy first.
The copy is kept under another name, or two newcomers with data could pass for a restored majority of three.

An old replica must not restart with the longer list before the newcomers run: its guard would add both to etcd as voters, and lose the quorum.
For the same reason a single etcd cannot grow. The replicas take their turns by themselves, so that a command that is killed leaves nothing half done.
