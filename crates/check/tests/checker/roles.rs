use std::time::Duration;

use rille_check::{Cast, Observation, Outcome, Phase, Promise, Request, Setup};
use rille_claims::Change;
use rille_types::NodeSet;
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

/// `c` asks to give `b` this role.
fn change_role(story: &mut Story, role: Role) {
    let call = story.ask(C, Request::Change(Change { roles: vec![(B, role)], ..Change::default() }));
    story.answer(call, Outcome::Done);
}

/// `a` is told that a record is replicated, and loses its disk. Nobody ever gets the record.
fn lose_replicated(story: &mut Story) {
    let record = story.at(10.0).write(A, FINDING);
    story.at(11.0).observe(Observation::Replicated(record.id));
    story.at(12.0).wipe(A);
}

#[test]
fn a_demotion_excuses_no_loss() {
    for has_heard in [false, true] {
        let mut story = Story::with(Setup { applications_may_lag: true, ..setup() });
        change_role(story.at(1.0), Observer);
        if has_heard {
            story.at(2.0).observe(Observation::Keepers(A, [A, C].into_iter().collect()));
        }
        lose_replicated(&mut story);
        judge(story, false, Promise::P2, "never got");
    }
}

#[test]
fn a_promotion_excuses_no_loss_and_nor_does_a_disk_that_was_lost_before_it() {
    for is_wiped_after in [false, true] {
        let mut story = beside(Observer, Setup { applications_may_lag: true, ..setup() });
        story.link(&[(A, B), (A, C)]);
        lose_replicated(&mut story);
        story.at(13.0).wipe(B);
        change_role(story.at(15.0), Member);
        story.observe(Observation::Keepers(A, NodeSet::all(3)));
        if is_wiped_after {
            story.at(16.0).wipe(B);
        }
        judge(story, is_wiped_after, Promise::P2, "never got");
    }
}

#[test]
fn a_promoted_node_may_have_pruned_only_what_it_read_as_an_observer() {
    for (may_prune, reads_first) in [(true, true), (true, false), (false, true)] {
        let mut setup = Setup { may_prune, ..setup() };
        setup.team.roles = [Voter, Observer, Voter].into_iter().collect();
        let cast = Cast { guests: NodeSet::EMPTY, ..Cast::fixed(&setup.team) };
        let mut story = Story::with(Setup { cast, ..setup });
        let record = story.at(2.0).write(A, FINDING);
        story.deliver(&record, if reads_first { &[A, B] } else { &[A] });
        change_role(story.at(3.0), Member);
        for node in [A, B] {
            story.observe(Observation::Keepers(node, NodeSet::all(3)));
        }
        story.at(4.0).deliver(&record, if reads_first { &[] } else { &[B] });
        story.at(5.0).wipe(A);
        judge(story, may_prune && reads_first, Promise::P3, "never got");
    }
}

#[test]
fn only_a_budget_that_the_receiver_may_have_filled_excuses_a_long_wait() {
    for (node, bytes, is_right) in [(C, 2000, true), (C, 100, false), (B, 2000, false), (A, 2000, false)] {
        let mut setup = Setup { settle: Duration::ZERO, ..setup() };
        setup.cast.budgets[node.index()] = Some(4000);
        let mut story = Story::with(setup);
        let finding = story.at(1.0).write_sized(A, FINDING, bytes, Phase::Run);
        story.at(50.0).deliver(&finding, &[C]);
        judge(story, is_right, Promise::Service, "nothing of its urgency moved");
    }
}

#[test]
fn a_promoted_relay_gets_a_gap_only_for_what_was_written_before_the_writer_heard() {
    for has_heard in [false, true] {
        let mut story = beside(Relay, Setup { may_prune: true, ..setup() });
        change_role(story.at(1.0), Member);
        if has_heard {
            story.observe(Observation::Keepers(A, NodeSet::all(3)));
        }
        let record = story.at(2.0).write(A, FINDING);
        story.deliver(&record, &[A, C]);
        story.gap(&record, B);
        judge(story, !has_heard, Promise::P3, "needless gap");
    }
}

#[test]
fn a_wait_for_a_record_counts_from_a_relays_promotion() {
    for (role, delivery, is_right) in [(Relay, 31.0, true), (Relay, 60.0, false), (Observer, 31.0, false)] {
        let mut story = beside(role, Setup { settle: Duration::ZERO, ..setup() });
        let finding = story.at(1.0).write(A, FINDING);
        story.link(&[(A, B), (A, C)]);
        change_role(story.at(30.0), Member);
        story.observe(Observation::Keepers(B, NodeSet::all(3)));
        story.at(delivery).deliver(&finding, &[B]);
        judge(story, is_right, Promise::Service, "nothing of its urgency moved");
    }
}
