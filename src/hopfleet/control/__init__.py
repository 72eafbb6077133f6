"""The fleet's small, strongly consistent state: owners, epochs, rounds and the latest version.

`store` is the interface, with the back ends `etcd` and `embedded`. `role_lease` builds ownership on
it. `member` runs one member of the etcd cluster.
"""
