"""An IPv6 traceroute fleet that keeps every router's ICMPv6 error budget."""
