# The cause of a missed requirement

The method is in [the documents](../docs/causes.md).
