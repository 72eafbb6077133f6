"""The HTTP API and the web page, over a running fleet or a saved map."""
