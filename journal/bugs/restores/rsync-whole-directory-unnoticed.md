# A restore of the whole directory by checksum went unnoticed

See [rsync-checksum-restore-unnoticed](rsync-checksum-restore-unnoticed.md).
