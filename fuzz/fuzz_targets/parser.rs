//! Parses any bytes as a frame's body, and writes again what they say. It needs no node, so it is far quicker than `frames`.

#![no_main]

#[path = "../../crates/wire/src/frame/tests/reread.rs"]
mod reread;

use libfuzzer_sys::fuzz_target;
use rille_wire::{Draft, Envelope, Sealer, parse};

fuzz_target!(|body: &[u8]| {
    reread::reread(body);
});
