"""Mutation testing: see scripts/mutants."""
