# What the work on the air made worse

## Hidden nodes

## Meshes
