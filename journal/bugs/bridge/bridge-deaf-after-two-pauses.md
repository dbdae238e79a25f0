# After two long pauses the bridge was deaf

See [bridge-pause-still-expires-programs](bridge-pause-still-expires-programs.md).
