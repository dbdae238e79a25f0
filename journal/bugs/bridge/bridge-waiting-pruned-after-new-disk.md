# After a lost disk, messages that waited for a subscriber were pruned

See [bridge-leaves-cursor-lost](bridge-leaves-cursor-lost.md).
