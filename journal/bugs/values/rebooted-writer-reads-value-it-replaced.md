# A rebooted node read the value that it had replaced

See [replaced-value-returns-after-restart](replaced-value-returns-after-restart.md).
