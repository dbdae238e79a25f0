//! Rewrites the frames of a working node, seals them with the team's key, and gives them to its peer.

#![no_main]

#[path = "../../crates/core/tests/frames/pair.rs"]
mod pair;

use arbitrary::Arbitrary;
use libfuzzer_sys::fuzz_target;
use pair::{KEY, Pair, rewrite};
use rille_types::BootId;

#[derive(Arbitrary, Debug)]
enum Change {
    Keep,
    Lose,
    Set(u16, u8),
    Insert(u16, Vec<u8>),
    Append(Vec<u8>),
    /// Adds one item of any kind, also those that two healthy nodes never send.
    Item(u8, Option<Label>, [Field; 16]),
}

/// Spells out the name of a run and what precedes it. That is too long to come about by chance.
#[derive(Arbitrary, Clone, Copy, Debug)]
struct Label {
    alias: u8,
    origin: u8,
    ancestry: u8,
    kind: u8,
    /// The ancestry's third bit: a run of copies, or a boot that continues its parent's run.
    is_variant: bool,
    /// Its own and its parent's. The two nodes' boots are small numbers too.
    boots: [u8; 2],
    parent_len: u8,
    /// Where the boot starts in the sender's run.
    shift: u8,
}

impl Label {
    fn bytes(self) -> Vec<u8> {
        const AFTER: u8 = 2;
        let (ancestry, kind) = (self.ancestry % 4, (self.kind % 8) | u8::from(self.is_variant) << 7);
        let [boot, parent] = self.boots.map(|boot| BootId::from_u64(u64::from(boot % 8)).0);
        let head = [(self.alias % 16) << 1 | 1, ancestry << 5 | (self.origin % 4), kind];
        let link = [&parent[..], &[self.parent_len % 128]].concat();
        [&head[..], &boot, if ancestry == AFTER { &link } else { &[] }, &[self.shift % 128]].concat()
    }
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
            // Every length is tried, and the peer takes the first that is well formed. So items need no grammar.
            Self::Item(tag, label, fields) => {
                let head = [vec![tag], label.map_or(Vec::new(), Label::bytes)].concat();
                let item = [&head[..], &fields.map(Field::byte)].concat();
                (head.len()..=item.len()).map(|length| append(&item[..length])).collect()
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
