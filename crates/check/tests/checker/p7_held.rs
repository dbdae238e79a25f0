use rille_check::{NodeChange, Observation, Outcome, Promise, Request};
use rille_types::Time;

use crate::p7_claims::{claim, held, release};
use crate::story::*;

fn listing(mut story: Story, tasks: &[&str]) -> Story {
    story.observe(Observation::Held(A, Some(tasks.iter().map(|&it| it.into()).collect())));
    story
}

#[test]
fn a_list_has_each_grant_also_after_a_fault_that_its_node_notices() {
    for fault in [None, Some(NodeChange::Wipe), Some(NodeChange::Restore(Time::ZERO))] {
        let restarted = || {
            let mut story = held();
            story.restart(A, fault);
            story
        };
        listing(restarted(), &["crater"]).keeps_all();
        listing(restarted(), &[]).breaks(Promise::P7, "which `held` left out");
    }
}

#[test]
fn an_unnoticed_fault_excuses_a_list_until_a_majority_has_answered() {
    let rolled_back = || {
        let mut story = held();
        story.restart(A, Some(NodeChange::Rollback(Time::ZERO)));
        story
    };
    listing(rolled_back(), &[]).keeps_all();
    let mut story = rolled_back();
    story.at(5.0).exchange(A, Request::Mine, Outcome::Mine(vec![("crater".into(), 5)]));
    listing(story, &[]).breaks(Promise::P7, "which `held` left out");
}

#[test]
fn a_list_has_no_task_that_was_ended_or_never_won() {
    let mut story = held();
    story.exchange(A, release(), Outcome::Done);
    listing(story, &["crater"]).breaks(Promise::P7, "has not won, or has ended");
    listing(held(), &["crater", "ridge"]).breaks(Promise::P7, "has not won, or has ended");
}

#[test]
fn a_refusal_needs_a_cause_and_must_end() {
    let refused = |has_open_claim, until| {
        let mut story = Story::new();
        if has_open_claim {
            story.ask(A, claim());
        }
        story.restart(A, None);
        story.observe(Observation::Held(A, None));
        story.at(until);
        listing(story, &[])
    };
    refused(true, 10.0).keeps_all();
    refused(true, 30.0).breaks(Promise::Service, "no answer to `held`");
    refused(false, 10.0).breaks(Promise::Service, "its disk is intact");
}
