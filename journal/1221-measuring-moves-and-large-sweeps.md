# Measuring moves and large sweeps
