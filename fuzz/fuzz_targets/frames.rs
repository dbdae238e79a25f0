//! Rewrites the frames of a working node, seals them with the team's key, and gives them to its peer.

#![no_main]

#[path = "../../crates/core/tests/frames/pair.rs"]
mod pair;

use arbitrary::Arbitrary;
use libfuzzer_sys::fuzz_target;
use pair::{KEY, Pair, rewrite};

#[derive(Arbitrary, Debug)]
enum Change {
    Keep,
    Lose,
    Set(u16, u8),
    Insert(u16, Vec<u8>),
    Append(Vec<u8>),
    /// Adds one item of any kind, also those that two healthy nodes never send.
    Item(u8, [Field; 16]),
}

/// A byte of an item. Nodes, types, aliases and counts mean something only when they are small.
#[derive(Arbitrary, Clone, Copy, Debug)]
enum Field {
    Zero,
    Small(u8),
    Any(u8),
}

impl Field {
    fn byte(self) -> u8 {
        match self {
            Self::Zero => 0,
            Self::Small(byte) => byte % 8,
            Self::Any(byte) => byte,
        }
    }
}

impl Change {
    /// The frames that arrive in place of `frame`.
    fn apply(&self, frame: &[u8]) -> Vec<Vec<u8>> {
        let append = |bytes: &[u8]| rewrite(frame, KEY, |body| body.extend(bytes));
        match *self {
            Self::Keep => vec![frame.to_vec()],
            Self::Lose => Vec::new(),
            Self::Set(at, byte) => vec![rewrite(frame, KEY, |body| {
                let at = usize::from(at) % body.len();
                body[at] = byte;
            })],
            Self::Insert(at, ref bytes) => vec![rewrite(frame, KEY, |body| {
                let at = usize::from(at) % body.len();
                body.splice(at..at, bytes.iter().copied());
            })],
            Self::Append(ref bytes) => vec![append(bytes)],
            // Every length is tried, and the peer takes the first that is well formed. So this needs no grammar.
            Self::Item(tag, fields) => {
                let item: Vec<u8> = [tag].into_iter().chain(fields.map(Field::byte)).collect();
                (1..=item.len()).map(|length| append(&item[..length])).collect()
            }
        }
    }
}

fuzz_target!(|input: (bool, [Change; 128])| {
    let (broadcast, changes) = input;
    let (mut pair, mut changes) = (Pair::new(1, broadcast), changes.iter());
    for size in [10, 700, 55] {
        pair.work(size);
        pair.run(400, |frame| changes.next().unwrap_or(&Change::Keep).apply(&frame));
    }
});
