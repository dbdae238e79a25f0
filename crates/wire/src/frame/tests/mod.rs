//! Whole bodies: items of every kind from seeded bytes, and what items share or skip.

mod reread;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use rille_types::{BootId, NodeId, NodeSet, Time};

use self::reread::reread;
use super::tag::{ItemKind, is_skippable};
use super::*;

/// A preamble that says nothing.
const BARE: [u8; 3] = [0; 3];

/// An item with `tag` and fields by chance, if they make one. Counts and places are mostly small, and sometimes at an edge.
fn item(tag: u8, rng: &mut Pcg64) -> Option<Vec<u8>> {
    let most = rng.random_range(1..8);
    let mut bytes = vec![tag];
    bytes.extend((0..400).map(|_| match rng.random_range(0..24) {
        0 => rng.random(),
        1 => [0x7f, 0x80, 0xf1, 0xff, 31][rng.random_range(0..5)],
        _ => rng.random_range(u8::from(most == 2)..=most),
    }));
    if is_skippable(tag) {
        bytes[1] = 100;
    } else if ItemKind::of(tag)?.0 == ItemKind::Prefixed {
        bytes[5] = [ItemKind::Digest, ItemKind::AskBucket, ItemKind::Listing][rng.random_range(0..3)] as u8;
    }
    let mut input = Take(&bytes);
    Item::decode(&mut input, &mut Said::default())?;
    Some(bytes[..bytes.len() - input.0.len()].to_vec())
}

#[test]
fn every_tag_is_read_as_it_was_written_and_never_from_less() {
    let (mut rng, mut items) = (Pcg64::seed_from_u64(1), Vec::new());
    for &kind in ItemKind::ALL {
        let tags = (0..=u8::MAX).filter(|tag| ItemKind::of(*tag).is_some_and(|(of, _)| of == kind));
        let made: Vec<_> = tags.cycle().take(1000).filter_map(|tag| item(tag, &mut rng)).take(100).collect();
        assert!(made.len() >= 20, "only {} of {kind:?}", made.len());
        items.extend(made);
    }
    for item in &items {
        let body = [&BARE, &item[..]].concat();
        assert!(reread(&body));
        assert!((BARE.len() + 1..body.len()).all(|len| parse(&body[..len]).is_none()), "{item:?}");
    }
    for _ in 0..2000 {
        let mut body = BARE.to_vec();
        (0..8).for_each(|_| body.extend(&items[rng.random_range(0..items.len())]));
        assert!(reread(&body));
        let at = rng.random_range(0..body.len());
        body[at] = rng.random();
        reread(&body);
    }
}

#[test]
fn fields_that_a_later_release_adds_to_a_skippable_item_are_passed_over() {
    let line = Item::Introduction(Introduction {
        role: rille_types::Role::Relay,
        roster_digest: 5,
        last: NodeId(127),
        node: NodeId(100),
        name: "rover",
        address: None,
    });
    let mut body = BARE.to_vec();
    line.encode(&mut body, &mut Said::default());
    body[BARE.len() + 1] += 2;
    body.extend([0xff, 0xff]);
    line.encode(&mut body, &mut Said::default());
    assert_eq!(parse(&body).unwrap().1, [line.clone(), line]);
}

#[test]
fn an_item_that_does_not_fit_leaves_the_next_to_give_the_digests() {
    let echo = |top| {
        let (node, boot, stamp) = (NodeId(3), BootId::from_u64(9), Time(TICK_MICROS));
        let (ask, ask_types) = (true, false);
        Item::Echo(Echo {
            node,
            boot,
            stamp,
            held_micros: 0,
            ask,
            ask_types,
            roster_digest: 1,
            types_digest: 2,
            greeting: Greeting { top, epoch: 2, has_met: top > 0, ..Greeting::default() },
        })
    };
    let preamble = Preamble { count: 0, pace: Default::default(), congestion: None, hears: NodeSet::EMPTY };
    let mut draft = Draft::new(preamble, 200);
    assert!(!draft.push_sparing(&echo(5), 160));
    assert!(draft.push(&echo(0)) && draft.push(&echo(7)));
    assert_eq!(draft.bytes.control, 19 + 11);
    assert_eq!(parse(&draft.buffer[seal::HEADER_BYTES..]).unwrap().1, [echo(0), echo(7)]);

    let Item::Echo(mut with_retired) = echo(7) else { unreachable!() };
    with_retired.greeting.retired = NodeSet::of(NodeId(5));
    assert!(draft.push(&Item::Echo(with_retired)));
    assert_eq!(parse(&draft.buffer[seal::HEADER_BYTES..]).unwrap().1[2], Item::Echo(with_retired));
}
