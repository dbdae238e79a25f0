//! What a frozen node finds in its socket refuses no write.

use rille_types::Policy;

use super::*;

#[test]
fn frames_that_waited_for_a_frozen_node_do_not_show_it_a_slow_channel() {
    for is_stamped in [false, true] {
        let (mut team, warning) = team(3, true, Policy::All, 2);
        team.run(10);
        let mut waiting = Vec::new();
        team.call_write(0, crate::team::ALL, &[("", &noise(0, 60_000))]).unwrap();
        let frozen = team.nodes.pop().unwrap();
        for _ in 0..5000 / STEP_MILLIS {
            let now = team.now;
            play(&mut team, STEP_MILLIS, |_, _, frame| {
                waiting.push((now, frame.to_vec()));
                true
            });
        }
        team.nodes.push(frozen);
        for (arrived, frame) in waiting {
            // A host's stamps leave a fifth of the wait in doubt, and all of it once its clock has been stepped.
            let arrived = if is_stamped { arrived + (team.now - arrived) / 5 } else { team.now };
            team.nodes[2].handle_queued_frame(team.now, arrived, 0, &frame);
        }
        for tick in 0..10 {
            team.write_all(2, warning, &[("", &noise(tick, 1000))]).unwrap();
            play(&mut team, 200, everybody);
        }
    }
}
