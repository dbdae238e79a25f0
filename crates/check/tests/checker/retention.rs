use std::time::Duration;

use rille_check::{Cast, Observation, Promise, Setup};
use rille_types::Keep;
use rille_types::Role::{Observer, Voter};

use crate::story::*;

fn with_keep(keep: Option<Keep>, may_prune: bool) -> Setup {
    let mut setup = Setup { may_prune, ..setup() };
    setup.team.types[FINDING.index()].retention.of_type = keep;
    setup
}

#[test]
fn a_disk_lacks_a_record_only_as_its_keep_allows() {
    let age = |seconds| Keep::For(Duration::from_secs(seconds));
    for (keep, may_prune, is_right) in
        [(Keep::Always, true, false), (age(60), false, false), (age(60), true, true), (age(5), false, true)]
    {
        let mut story = Story::with(with_keep(Some(keep), may_prune));
        let record = story.at(1.0).write(A, FINDING);
        story.deliver(&record, &[A, B, C]);
        story.at(9.0).observe(Observation::Logged(A, vec![record]));
        story.observe(Observation::Logged(B, Vec::new()));
        if is_right { story.keeps_all() } else { drop(story.breaks(Promise::P3, "against its `keep`")) }
    }
}

#[test]
fn an_observer_in_to_gets_a_gap_only_if_no_keeper_had_to_wait_for_it() {
    for keep in [None, Some(Keep::Delivered), Some(Keep::WhileRoom)] {
        let mut setup = with_keep(keep, true);
        setup.team.roles = [Voter, Observer, Voter].into_iter().collect();
        setup.team.types[FINDING.index()].to = Some(setup.team.everyone());
        let mut story = Story::with(Setup { cast: Cast::fixed(&setup.team), ..setup });
        let record = story.at(2.0).write(A, FINDING);
        story.deliver(&record, &[A, C]);
        story.gap(&record, B);
        if keep == Some(Keep::WhileRoom) {
            story.keeps_all()
        } else {
            drop(story.breaks(Promise::P3, "needless gap"))
        }
    }
}
