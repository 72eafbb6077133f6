"""The package's version. Agents say it too, and reading its metadata would cost them memory."""

RELEASE = "0.6.0.dev0"
