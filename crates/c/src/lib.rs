//! `librille`: the Rust client behind a C interface.
//!
//! `include/rille.h` is generated from these files, so the comments on public items are written for C programmers. The
//! header starts with the rules that hold for all calls, which are also what makes each `unsafe` function safe to call:
//! a pointer is null or valid for its type, and a handle is used only by the threads that its call allows.

#![expect(unsafe_code, reason = "C passes raw pointers")]
#![expect(clippy::enum_variant_names, reason = "C's names have no scope")]

mod arguments;
mod client;
mod commands;
mod ending;
mod error;
mod files;
mod floors;
mod owned;
mod polled;
mod process;
mod read;
mod record;
mod status;
mod subscription;
mod tasks;
mod team;
mod wants;
mod write;
