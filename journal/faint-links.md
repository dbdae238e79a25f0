# Faint
