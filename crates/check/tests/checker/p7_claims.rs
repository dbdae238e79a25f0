use rille_check::{Outcome, Promise, Request};
use rille_claims::{Change, Revocation};
use rille_types::NodeId;

use crate::story::*;

pub fn claim() -> Request {
    Request::Claim("crater".to_owned())
}

pub fn release() -> Request {
    Request::Release("crater".to_owned())
}

impl Story {
    pub fn exchange(&mut self, node: NodeId, request: Request, outcome: Outcome) {
        let call = self.ask(node, request);
        self.answer(call, outcome);
    }
}

/// `a` has held the task since 1 s, with fencing number 5.
pub fn held() -> Story {
    let mut story = Story::new();
    story.at(1.0).exchange(A, claim(), Outcome::Granted { fence: 5 });
    story.at(2.0);
    story
}

#[test]
fn objects_to_a_double_grant_even_if_the_holder_has_lost_its_disk() {
    let mut story = held();
    story.wipe(A);
    story.exchange(B, claim(), Outcome::Granted { fence: 6 });
    story.breaks(Promise::P7, "which a has held since 1.000 s");
}

#[test]
fn a_release_that_is_under_way_allows_both_a_grant_and_a_refusal() {
    let mut story = held();
    let releasing = story.ask(A, release());
    story.at(3.0).exchange(C, claim(), Outcome::Refused { holder: A });
    story.at(4.0).exchange(B, claim(), Outcome::Granted { fence: 6 });
    story.answer(releasing, Outcome::Done);
    story.keeps_all();
}

#[test]
fn objects_to_a_fencing_number_that_does_not_rise() {
    for (node, fence) in [(B, 4), (B, 5), (A, 5)] {
        let mut story = held();
        story.exchange(A, claim(), Outcome::Granted { fence: 5 });
        story.at(3.0).exchange(A, release(), Outcome::Done);
        story.at(4.0).exchange(node, claim(), Outcome::Granted { fence });
        story.breaks(Promise::P7, "after a had 5");
    }
}

#[test]
fn objects_to_a_refusal_that_names_a_former_holder() {
    let mut story = held();
    story.exchange(A, release(), Outcome::Done);
    story.at(3.0).exchange(B, claim(), Outcome::Refused { holder: A });
    story.breaks(Promise::P7, "has not held it since the call at 3.000 s");
}

#[test]
fn a_refusal_may_name_a_rival_only_if_that_one_may_have_won() {
    let mut story = Story::new();
    let rival = story.ask(A, claim());
    story.exchange(B, claim(), Outcome::Refused { holder: A });
    story.answer(rival, Outcome::Refused { holder: B });
    assert_eq!(story.breaks(Promise::P7, "was refused").violation_count, 2);

    let mut story = Story::new();
    story.ask(A, claim());
    story.restart(A, None);
    story.at(9.0).exchange(B, claim(), Outcome::Refused { holder: A });
    story.keeps_all();
}

#[test]
fn a_grant_needs_a_majority_which_need_not_be_there_at_once() {
    for meets in [false, true] {
        let mut story = Story::new();
        story.link(&[(B, C)]);
        let call = story.at(1.0).ask(A, claim());
        story.at(2.0).link(if meets { &[(A, B)] } else { &[] });
        story.at(3.0).link(&[]);
        story.at(4.0).answer(call, Outcome::Granted { fence: 1 });
        if meets {
            story.keeps_all();
        } else {
            story.breaks(Promise::P7, "no majority can have heard");
        }
    }
}

#[test]
fn objects_to_taking_a_task_away() {
    let mut story = held();
    story.exchange(A, release(), Outcome::NotHolder);
    story.breaks(Promise::P7, "does not hold");

    let mut story = held();
    story.wipe(A);
    story.exchange(A, Request::Mine, Outcome::Mine(Vec::new()));
    story.breaks(Promise::P7, "left out");
}

#[test]
fn retiring_the_holder_frees_its_task() {
    let mut story = held();
    story.exchange(B, Request::Retire(A), Outcome::Done);
    story.exchange(C, claim(), Outcome::Granted { fence: 6 });
    story.keeps_all();
}

#[test]
fn completion_is_final_and_cannot_be_made_up() {
    let mut story = held();
    story.exchange(A, Request::Complete("crater".to_owned()), Outcome::Done);
    story.exchange(C, claim(), Outcome::AlreadyCompleted { by: A });
    story.exchange(B, claim(), Outcome::Granted { fence: 6 });
    assert_eq!(story.breaks(Promise::P7, "had been completed").violation_count, 1);

    let mut story = held();
    story.exchange(C, claim(), Outcome::AlreadyCompleted { by: A });
    story.breaks(Promise::P7, "which it did not");
}

#[test]
fn objects_to_a_claim_that_is_pending_after_settling() {
    let mut story = Story::new();
    story.ask(A, claim());
    assert!(!story.is_settled());
    assert_eq!(story.breaks(Promise::P7, "no answer").claims.pending, 1);
}

#[test]
fn delays_count_from_the_first_call_and_only_some_are_connected() {
    let mut story = Story::new();
    let call = story.at(1.0).ask(A, claim());
    story.at(1.05).answer(call, Outcome::Granted { fence: 1 });
    story.at(10.0).ask(B, claim());
    story.at(11.0).restart(B, None);
    story.at(12.0).exchange(B, claim(), Outcome::Refused { holder: A });
    let claims = story.finish().claims;
    assert_eq!((claims.granted, claims.refused, claims.pending, claims.cut_off), (1, 1, 0, 0));
    assert_eq!((claims.delay_ms.p50, claims.delay_ms.max), (Some(50.0), Some(2000.0)));
    assert_eq!((claims.connected_delay_ms.count, claims.connected_delay_ms.max), (1, Some(50.0)));
}

fn revoke(fence: Option<u64>, reopen: bool) -> Request {
    Request::Revoke("crater".to_owned(), Revocation { fence, reopen })
}

/// `c` has taken the task away from `a` at 2 s.
fn revoked() -> Story {
    let mut story = held();
    story.exchange(C, revoke(None, false), Outcome::Revoked { from: A, fence: 5 });
    story.at(3.0);
    story
}

#[test]
fn a_task_that_has_been_taken_away_goes_to_one_other_node() {
    let granted_again = || {
        let mut story = revoked();
        story.exchange(B, claim(), Outcome::Granted { fence: 6 });
        story.at(4.0).exchange(A, release(), Outcome::NotHolder);
        story
    };
    granted_again().keeps_all();
    let mut story = granted_again();
    story.exchange(C, claim(), Outcome::Granted { fence: 7 });
    story.breaks(Promise::P7, "which b has held since 3.000 s");
}

#[test]
fn objects_to_answers_that_rest_on_a_grant_which_has_been_taken_away() {
    let answers = [
        (A, claim(), Outcome::Granted { fence: 5 }, "had been taken away"),
        (A, Request::Mine, Outcome::Mine(vec![("crater".to_owned(), 5)]), "had been taken away"),
        (B, claim(), Outcome::Refused { holder: A }, "has not held it since"),
    ];
    for (node, request, outcome, words) in answers {
        let mut story = revoked();
        story.exchange(node, request, outcome);
        story.breaks(Promise::P7, words);
    }
}

#[test]
fn a_call_to_take_away_another_grant_excuses_no_double_grant() {
    for other in [4, 7] {
        let mut story = held();
        story.exchange(C, revoke(Some(other), false), Outcome::Refused { holder: A });
        story.exchange(B, claim(), Outcome::Granted { fence: 6 });
        story.breaks(Promise::P7, "which a has held since 1.000 s");
    }
}

#[test]
fn a_call_takes_away_the_grant_that_it_names_and_no_other() {
    let still_held_after = |named, outcome| {
        let mut story = held();
        story.exchange(C, revoke(Some(named), false), outcome);
        story.at(4.0).exchange(A, Request::Mine, Outcome::Mine(vec![("crater".to_owned(), 5)]));
        story
    };
    still_held_after(7, Outcome::Refused { holder: A }).keeps_all();
    still_held_after(7, Outcome::Refused { holder: B }).breaks(Promise::P7, "has not held it since");
    still_held_after(7, Outcome::Revoked { from: A, fence: 5 }).breaks(Promise::P7, "was wrongly told");
    still_held_after(7, Outcome::Done).breaks(Promise::P7, "was free, which a holds");
    still_held_after(5, Outcome::Refused { holder: A }).breaks(Promise::P7, "had been taken away");
}

#[test]
fn an_answer_is_unknown_only_if_four_other_calls_may_have_taken_grants_away() {
    let overtaken = |request, revoked, refused| {
        let mut story = held();
        let slow = story.ask(A, request);
        for fence in (6..).take(revoked) {
            story.at(fence as f64).exchange(B, claim(), Outcome::Granted { fence });
            for _ in 0..refused {
                story.exchange(C, revoke(Some(99), false), Outcome::Refused { holder: B });
            }
            story.exchange(C, revoke(Some(fence), false), Outcome::Revoked { from: B, fence });
        }
        story.answer(slow, Outcome::Unknown);
        story
    };
    for request in [release(), revoke(Some(5), false)] {
        overtaken(request.clone(), 4, 0).keeps_all();
        overtaken(request.clone(), 3, 0).breaks(Promise::P7, "was answered Unknown");
        overtaken(request, 3, 1).breaks(Promise::P7, "was answered Unknown");
    }
}

#[test]
fn a_completed_task_is_granted_again_only_after_a_call_to_reopen_it() {
    let completed = |reopen, outcome| {
        let mut story = held();
        story.exchange(A, Request::Complete("crater".to_owned()), Outcome::Done);
        story.at(3.0).exchange(C, revoke(None, reopen), outcome);
        story.at(4.0).exchange(B, claim(), Outcome::Granted { fence: 6 });
        story
    };
    completed(true, Outcome::Revoked { from: A, fence: 5 }).keeps_all();
    completed(false, Outcome::AlreadyCompleted { by: A }).breaks(Promise::P7, "had been completed");
}

#[test]
fn a_claim_that_ends_refused_has_held_the_task_only_if_that_was_taken_away_meanwhile() {
    let refused_for_a = |outcome| {
        let mut story = Story::new();
        let unheard = story.at(1.0).ask(A, claim());
        story.at(2.0).exchange(B, claim(), Outcome::Refused { holder: A });
        story.at(3.0).exchange(C, revoke(None, false), outcome);
        story.at(4.0).exchange(B, claim(), Outcome::Granted { fence: 2 });
        story.at(5.0).answer(unheard, Outcome::Refused { holder: B });
        story
    };
    refused_for_a(Outcome::Revoked { from: A, fence: 1 }).keeps_all();
    refused_for_a(Outcome::Done).breaks(Promise::P7, "has not held it since");
}

#[test]
fn no_change_raises_the_disk_faults_above_the_team_files() {
    let mut story = Story::new();
    story.at(1.0).exchange(
        A,
        Request::Change(Change { disk_faults: Some(2), ..Change::default() }),
        Outcome::Done,
    );
    story.breaks(Promise::P7, "was answered Done");
}

#[test]
fn no_change_raises_the_disk_faults_above_an_earlier_change() {
    let done = |numbers: [usize; 2]| {
        let mut story = Story::new();
        for (at, number) in [1.0, 2.0].into_iter().zip(numbers) {
            let change = Change { disk_faults: Some(number), ..Change::default() };
            story.at(at).exchange(A, Request::Change(change), Outcome::Done);
        }
        story
    };
    done([1, 0]).keeps_all();
    done([0, 0]).keeps_all();
    done([0, 1]).breaks(Promise::P7, "was answered Done");
}

#[test]
fn a_change_may_be_refused_only_if_it_raises_the_disk_faults() {
    let refused = |disk_faults| {
        let mut story = Story::new();
        let change = Request::Change(Change { disk_faults, ..Change::default() });
        story.at(1.0).exchange(A, change, Outcome::Impossible(String::new()));
        story
    };
    refused(Some(2)).keeps_all();
    for disk_faults in [None, Some(0), Some(1)] {
        refused(disk_faults).breaks(Promise::P7, "was answered Impossible");
    }
}

fn attempt() -> Request {
    Request::ClaimWithin("crater".to_owned(), std::time::Duration::from_secs(1))
}

fn choice() -> Request {
    Request::ClaimAny(vec!["crater".to_owned(), "pit".to_owned()], None)
}

fn picked(task: &str) -> Outcome {
    Outcome::Picked { task: task.to_owned(), fence: 1 }
}

fn listing(task: &str) -> Outcome {
    Outcome::Mine(vec![(task.to_owned(), 1)])
}

#[test]
fn a_claim_that_is_given_up_may_be_named_in_a_refusal_and_is_not_left_held() {
    for (request, is_restored) in [(attempt(), false), (choice(), false), (attempt(), true)] {
        let mut story = Story::new();
        story.at(1.0).exchange(A, request, Outcome::GivenUp);
        story.at(2.0).exchange(B, claim(), Outcome::Refused { holder: A });
        if is_restored {
            story.wipe(A);
        }
        story.at(3.0).exchange(A, Request::Mine, listing("crater"));
        if is_restored {
            story.keeps_all();
        } else {
            story.breaks(Promise::P7, "is left with");
        }
    }
}

#[test]
fn a_plain_claim_is_never_given_up() {
    let mut story = Story::new();
    story.at(1.0).exchange(A, claim(), Outcome::GivenUp);
    story.breaks(Promise::P7, "was answered GivenUp");
}

#[test]
fn a_claim_of_any_task_gets_the_first_that_is_free_and_no_other() {
    let mut story = held();
    story.exchange(B, choice(), picked("pit"));
    story.at(3.0).exchange(C, choice(), Outcome::NoneFree);
    story.keeps_all();

    let mut story = held();
    story.exchange(B, choice(), Outcome::Picked { task: "crater".to_owned(), fence: 6 });
    story.breaks(Promise::P7, "which a has held since");

    let mut story = held();
    story.exchange(A, Request::ClaimAny(vec!["crater".to_owned()], None), Outcome::NoneFree);
    story.breaks(Promise::P7, "which its claim of any task passed over");

    let mut story = Story::new();
    story.at(1.0).exchange(A, choice(), picked("pit"));
    story.breaks(Promise::P7, "passed over \"crater\", which was free");

    let mut story = Story::new();
    story.at(1.0).exchange(A, choice(), picked("crater"));
    story.at(2.0).exchange(
        A,
        Request::Mine,
        Outcome::Mine(vec![("crater".to_owned(), 1), ("pit".to_owned(), 1)]),
    );
    story.breaks(Promise::P7, "is left with \"pit\"");
}

#[test]
fn a_name_is_closed_only_when_asked_and_not_held_and_is_then_never_granted() {
    let close = || Request::Change(Change { close: Some("cra".to_owned()), ..Change::default() });
    let mut story = held();
    story.exchange(B, close(), Outcome::StillHeld { task: "crater".to_owned(), holder: A, fence: 5 });
    story.at(3.0).exchange(A, release(), Outcome::Done);
    story.at(4.0).exchange(B, close(), Outcome::Done);
    story.at(5.0).exchange(C, claim(), Outcome::Closed);
    story.at(6.0).exchange(C, choice(), picked("pit"));
    story.keeps_all();

    let mut story = held();
    story.exchange(B, close(), Outcome::Done);
    story.breaks(Promise::P7, "closed \"crater\", which a holds");

    let mut story = Story::new();
    let call = story.at(1.0).ask(B, close());
    story.at(2.0).exchange(A, claim(), Outcome::Granted { fence: 1 });
    story.at(3.0).answer(call, Outcome::Done);
    story.breaks(Promise::P7, "closed \"crater\", which a holds");

    let mut story = Story::new();
    story.at(1.0).exchange(B, close(), Outcome::Done);
    story.at(2.0).exchange(A, claim(), Outcome::Granted { fence: 1 });
    story.breaks(Promise::P7, "which had been closed");

    let mut story = Story::new();
    story.at(1.0).exchange(A, claim(), Outcome::Closed);
    story.breaks(Promise::P7, "was answered Closed");
}

#[test]
fn a_list_may_leave_a_task_out_only_beside_a_revocation_of_its_grant() {
    let close = || Request::Change(Change { close: Some("cra".to_owned()), ..Change::default() });
    let refused = Outcome::StillHeld { task: "crater".to_owned(), holder: A, fence: 5 };
    let cases = [
        (revoke(Some(5), false), None, true),
        (revoke(Some(4), false), None, false),
        (close(), None, false),
        (close(), Some(refused), false),
    ];
    for (request, outcome, is_right) in cases {
        let mut story = Story::unsettled();
        story.at(1.0).exchange(A, claim(), Outcome::Granted { fence: 5 });
        let list = story.at(2.0).ask(A, Request::Mine);
        let other = story.ask(B, request);
        outcome.into_iter().for_each(|outcome| story.answer(other, outcome));
        story.answer(list, Outcome::Mine(Vec::new()));
        if is_right { story.keeps_all() } else { drop(story.breaks(Promise::P7, "left out")) }
    }
}

#[test]
fn one_number_has_one_revision() {
    let apply = |settings| {
        let revision = rille_claims::Revision { number: 1, packed: vec![settings] };
        Request::Change(Change { revise: Some(revision), ..Change::default() })
    };
    let after_the_first = |settings, outcome| {
        let mut story = Story::new();
        story.at(1.0).exchange(A, apply(0), Outcome::Done);
        story.at(2.0).exchange(B, apply(settings), outcome);
        story
    };
    after_the_first(0, Outcome::Done).keeps_all();
    after_the_first(1, Outcome::Impossible(String::new())).keeps_all();
    after_the_first(1, Outcome::Done).breaks(Promise::P7, "as was another");
    after_the_first(0, Outcome::Impossible(String::new())).breaks(Promise::P7, "had no rival");
}
