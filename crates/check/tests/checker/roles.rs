use rille_check::{Cast, Observation, Outcome, Promise, Request, Setup};
use rille_types::Role::{self, Member, Observer, Relay, Voter};

use crate::story::*;

/// `b` has this role, and `a` hears only `b`.
fn beside(role: Role, mut setup: Setup) -> Story {
    setup.team.roles = [Voter, role, Voter].into_iter().collect();
    let mut story = Story::with(Setup { cast: Cast::fixed(&setup.team), ..setup });
    story.link(&[(A, B)]);
    story
}

fn judge(story: Story, is_right: bool, promise: Promise, words: &str) {
    if is_right { story.keeps_all() } else { drop(story.breaks(promise, words)) }
}

#[test]
fn only_a_voter_helps_to_a_grant() {
    for role in [Voter, Member, Observer, Relay] {
        let mut story = beside(role, setup());
        let call = story.at(1.0).ask(A, Request::Claim("task".into()));
        story.at(2.0).answer(call, Outcome::Granted { fence: 1 });
        judge(story, role == Voter, Promise::P7, "no majority");
    }
}

#[test]
fn only_a_voter_or_a_member_is_a_second_disk() {
    for role in [Member, Observer, Relay] {
        let mut story = beside(role, setup());
        let record = story.at(1.0).write(A, FINDING);
        story.at(2.0).observe(Observation::Replicated(record.id));
        story.at(3.0).link(&[(A, B), (A, C)]);
        story.deliver(&record, &[A, B, C]);
        judge(story, role == Member, Promise::P2, "only relays and observers");
    }
}

#[test]
fn a_relay_is_owed_nothing() {
    for role in [Member, Observer, Relay] {
        let mut story = beside(role, setup());
        let record = story.write(A, FINDING);
        story.deliver(&record, &[A, C]);
        judge(story, role == Relay, Promise::P3, "never got");
    }
}

#[test]
fn an_observer_gets_a_gap_only_for_what_the_others_may_have_pruned() {
    for (role, may_prune, readers) in
        [(Observer, true, 2), (Observer, true, 1), (Observer, false, 2), (Member, true, 2)]
    {
        let mut story = beside(role, Setup { may_prune, ..setup() });
        let record = story.at(2.0).write(A, FINDING);
        story.deliver(&record, &[A, C][..readers]);
        story.gap(&record, B);
        story.deliver(&record, &[A, C][readers..]);
        judge(story, (role, may_prune, readers) == (Observer, true, 2), Promise::P3, "needless gap");
    }
}
