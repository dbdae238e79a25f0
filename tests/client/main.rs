//! The Rust client and the client commands, against real `rille node` processes.

mod changes;
mod commands;
mod deletion;
mod endings;
mod keys;
mod library;
mod limits;
mod order;
mod restore;
mod stored;
mod team;
mod top;
