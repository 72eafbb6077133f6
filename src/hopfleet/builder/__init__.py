"""The builder's steps, which `maps.build` runs. No reader imports them."""
