//! What must hold of any body, well formed or not. The fuzzer uses this too.

use rille_types::{BootId, NodeId, TeamKey, Time};

use crate::{Draft, Envelope, Sealer, parse};

/// If `body` parses, writes what it says into a frame, and checks that the frame says the same. Returns whether it did.
pub fn reread(body: &[u8]) -> bool {
    let Some((preamble, items)) = parse(body) else { return false };
    let mut draft = Draft::new(preamble, 2 * body.len() + 100);
    assert!(items.iter().all(|item| draft.push(item)), "{items:?} grew");
    let (sealer, size) = (Sealer::new(&TeamKey([7; 32]), "any"), draft.bytes.total());
    let envelope = Envelope { sender: NodeId(127), boot: BootId::from_u64(1), stamp: Time::ZERO };
    let (frame, mut again) = (sealer.seal(envelope, draft), Vec::new());
    assert_eq!((sealer.open(&frame, None, &mut again), frame.len() as u64), (Some(envelope), size));
    assert_eq!(parse(&again), Some((preamble, items)));
    true
}
