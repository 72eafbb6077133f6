"""Which pairs cross some routers or links, and which have no other way. `maps.traffic` asks."""
