"""The files of a map: its manifest, its index and their checksums."""
