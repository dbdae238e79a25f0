//! The Rust client and the client commands, against real `rille node` processes.

mod changes;
mod commands;
mod library;
mod limits;
mod stored;
mod team;
mod top;
