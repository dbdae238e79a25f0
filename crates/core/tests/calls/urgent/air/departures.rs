//! A teammate that has just left makes no record late for the others.

use super::*;
use crate::team::ALL;

#[test]
fn bulk_pauses_while_a_silent_neighbour_may_have_become_hidden() {
    let (mut team, pose) = team(3, true, Policy::Latest, 2);
    team.write(0, ALL, "", &noise(0, 3_000_000));
    let mut sent = 0;
    for tick in 0..111 {
        (0..3).for_each(|node| _ = team.call_write(node, pose, &[("", &[tick])]).unwrap());
        play(&mut team, 100, |from, to, frame| {
            sent += if (from, to) == (0, 1) && tick >= 106 { frame.len() } else { 0 };
            tick < 100 || chain(from, to, frame)
        });
    }
    assert!(sent < 5000, "{sent} bytes in half a second");
}

#[test]
fn without_broadcast_the_first_copy_is_for_the_teammate_that_was_heard_last() {
    let (mut team, kind) = team(8, false, Policy::All, 2);
    team.run(10);
    team.group(&[0, 7]);
    team.run(1);
    team.call_write(7, kind, &[("", b"")]).unwrap();
    let (mut first, links) = (None, |from: usize, to: usize| from + to == 7 && from * to == 0);
    play(&mut team, 60, |from, to, _| links(from, to));
    team.call_write(0, kind, &[("", &noise(0, 700))]).unwrap();
    play(&mut team, 100, |from, to, frame| {
        first = first.or((from == 0 && frame.len() > 700).then_some(to));
        links(from, to)
    });
    assert_eq!(first, Some(7));
}
