"""What a round knows of the network, beside what the last map knew. Nothing here probes."""
