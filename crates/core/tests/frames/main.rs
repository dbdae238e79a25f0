//! Frames that are replayed, cut short, foreign or malformed.

mod interfaces;
mod pair;

use pair::{KEY, Pair, rewrite};
use rand::{Rng, SeedableRng};
use rille_types::NodeId;

/// Plays a few seconds of work over `link`.
fn play(boot: u64, mut link: impl FnMut(Vec<u8>) -> Vec<Vec<u8>>) -> Pair {
    let mut pair = Pair::new(boot, true);
    for size in [0, 10, 700, 2000, 55] {
        pair.work(size);
        pair.run(600, &mut link);
    }
    pair
}

fn heard_first_node(pair: &Pair) -> usize {
    pair.events.iter().filter(|event| event.place.origin == NodeId(0)).count()
}

#[test]
fn replayed_cut_and_foreign_frames_among_good_ones_change_nothing() {
    let clean = play(1, |frame| vec![frame]);
    let mut earlier = Vec::new();
    let noisy = play(1, |frame| {
        let mut flipped = frame.clone();
        flipped[earlier.len() % frame.len()] ^= 1;
        earlier.push(frame.clone());
        let (cut, foreign) =
            (frame[..earlier.len() % frame.len()].to_vec(), rewrite(&frame, [8; 32], |_| ()));
        // The first frames precede the session, so copies of them would be greeted like the originals.
        let old = earlier.get(4 + earlier.len() / 2).cloned().unwrap_or_default();
        vec![flipped, cut, foreign, frame, old]
    });
    assert!(heard_first_node(&clean) >= 18);
    assert_eq!(noisy.events, clean.events);
    let (clean, noisy) = (clean.nodes[1].counters(), noisy.nodes[1].counters());
    assert_eq!((noisy.frames_received, noisy.sent), (clean.frames_received, clean.sent));
    assert!(noisy.frames_rejected >= 3 * earlier.len() as u64 && noisy.frames_replayed > 0);
}

#[test]
#[should_panic(expected = "it is said to have just been heard")]
fn a_replayed_boot_is_not_said_to_have_just_been_heard() {
    let mut recording = Vec::new();
    play(1, |frame| {
        recording.push(frame.clone());
        vec![frame]
    });
    let mut pair = Pair::new(2, true);
    for _ in 0..20 {
        recording.iter().for_each(|frame| _ = pair.nodes[1].handle_frame(pair.now, frame));
        pair.run(1000, |_| Vec::new());
    }
    let heard = pair.nodes[1].status(pair.now).peers[0].last_heard;
    assert!(heard.is_none_or(|ago| ago.as_secs() > 10), "it is said to have just been heard");
}

#[test]
fn items_of_a_later_release_are_passed_over_only_if_they_have_a_length() {
    let with = |item: &[u8]| play(1, |frame| vec![rewrite(&frame, KEY, |body| body.extend(item))]);
    let (skippable, unskippable) = (with(&[0xff, 3, 1, 2, 3, 0xfe, 0]), with(&[0xcf, 0]));
    assert!(heard_first_node(&skippable) >= 18);
    assert_eq!(skippable.nodes[1].counters().frames_rejected, 0);
    assert_eq!(unskippable.nodes[1].counters().frames_received, 0);
}

#[test]
fn a_recording_delivers_nothing_to_a_later_boot() {
    let mut recording = Vec::new();
    play(1, |frame| {
        recording.push(frame.clone());
        vec![frame]
    });
    let mut recording = recording.into_iter();
    let later = play(2, |_| recording.by_ref().take(2).collect());
    assert_eq!((heard_first_node(&later), later.nodes[1].counters().frames_received), (0, 0));
}

#[test]
fn status_names_a_second_robot_that_runs_the_same_node() {
    let (mut original, mut copy) = (Pair::new(1, true), Pair::new(2, true));
    let mut is_named_after = |seconds, in_range| {
        for _ in 0..seconds {
            original.run(1000, |frame| vec![frame]);
            copy.run(1000, |frame| {
                if in_range {
                    assert_eq!(original.nodes[0].handle_frame(original.now, &frame), None);
                }
                vec![frame]
            });
        }
        original.nodes[0].status(original.now).problems.concat().contains("a copy of its directory")
    };
    assert!(!is_named_after(3, true));
    assert!(is_named_after(15, true));
    assert!(!is_named_after(40, false));
}

#[test]
fn malformed_frames_with_the_right_key_cause_no_panic() {
    let (mut rejected, mut taken) = (0, 0);
    for seed in 0..300 {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(seed);
        let pair = play(seed, |frame| {
            vec![rewrite(&frame, KEY, |body| {
                for _ in 0..rng.random_range(0..3) {
                    let at = rng.random_range(0..body.len().min(80));
                    body[at] = [rng.random(), body[at] ^ 1 << rng.random_range(0..8), 0, 0xff]
                        [rng.random_range(0..4)];
                }
            })]
        });
        let counters = pair.nodes[1].counters();
        (rejected, taken) = (rejected + counters.frames_rejected, taken + counters.frames_received);
    }
    assert!(rejected > 1000 && taken > 1000, "{rejected} {taken}");
}
