# A team with a retired node stayed without claims after two upgrades

See [upgrade-with-retired-node](upgrade-with-retired-node.md).
