"""Comparisons, sweeps, tuning, buffer sizing and reports on one machine, cut short and begun again."""
