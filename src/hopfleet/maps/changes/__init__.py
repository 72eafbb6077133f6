"""The parts of a comparison between maps: links, reroutes, and one path over many rounds."""
