"""The generator of hostile scenarios that `scripts/same-results` uses."""
