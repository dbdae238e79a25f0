//! Changing the team, and taking tasks away.

use crate::commands::text;
use crate::team;

#[test]
fn a_stuck_rovers_task_is_taken_away_and_the_rover_is_told_later() {
    let (_team, [lander, stuck, spare]) = team::running();
    for (node, task) in [(&lander, "a"), (&spare, "b"), (&stuck, "pit")] {
        text(node, &["claim", task], 0);
    }
    while [&lander, &spare].iter().any(|node| text(node, &["status"], 0).contains("not yet voting")) {}
    stuck.pause();
    let answer = text(&lander, &["revoke", "pit"], 0);
    assert!(answer.contains("Until rover-1 is next in range, it still believes"), "{answer}");
    assert_eq!(text(&spare, &["claim", "pit"], 0), "granted pit, with fencing number 2\n");
    assert!(text(&lander, &["revoke", "pit", "--fence", "1"], 3).contains("by a later grant"));
    stuck.resume();
    assert_eq!(text(&stuck, &["complete", "pit"], 3), "refused: this node does not hold pit\n");

    text(&spare, &["complete", "pit"], 0);
    assert!(text(&lander, &["revoke", "pit"], 3).contains("--reopen"));
    text(&lander, &["revoke", "pit", "--reopen"], 0);
    assert_eq!(text(&stuck, &["claim", "pit"], 0), "granted pit, with fencing number 3\n");
}
