//! Parses any bytes as a frame's body, and writes again what they say. It needs no node, so it is far quicker than `frames`.

#![no_main]
// The format is private to the core, so it is compiled in here, with all that only a node uses.
#![allow(dead_code, unused_imports)]

#[path = "../../crates/core/src/codec.rs"]
mod codec;
#[path = "../../crates/core/src/key.rs"]
mod key;
#[path = "../../crates/core/src/wire/tests/reread.rs"]
mod reread;
#[path = "../../crates/core/src/wire/mod.rs"]
mod wire;

use libfuzzer_sys::fuzz_target;
use rille_core::FrameBytes;

fuzz_target!(|body: &[u8]| {
    reread::reread(body);
});
