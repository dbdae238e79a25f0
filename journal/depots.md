# Depots
