# A restarted node read its own replaced value

See [replaced-value-returns-after-restart](replaced-value-returns-after-restart.md).
