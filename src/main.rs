//! The `rille` command.

fn main() {}
