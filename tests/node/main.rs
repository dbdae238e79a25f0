//! Real `rille node` processes, on real disks and sockets.

mod addresses;
mod api;
mod crowds;
mod disk;
mod harness;
mod hosts;
mod init;
mod lifecycle;
mod network;
mod requests;
mod restore;
mod serial;
mod transports;
