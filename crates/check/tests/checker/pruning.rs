use rille_check::{NodeChange, Observation, Outcome, Promise, Record, RecordId, Request, Setup};
use rille_claims::{Change, Newcomer};
use rille_types::{NodeId, NodeSet};

use crate::story::*;

fn budgeted() -> Setup {
    let mut setup = setup();
    setup.may_prune = true;
    setup
}

/// B's application stalls while A writes a record, which reaches the applications of `readers`.
fn stalled(mut story: Story, readers: &[NodeId]) -> (Story, Record) {
    story.at(1.0).change(B, NodeChange::Pause);
    let record = story.at(2.0).write(A, FINDING);
    story.deliver(&record, readers);
    story.at(5.0).change(B, NodeChange::Resume);
    (story, record)
}

fn with_gap_at_b((mut story, record): (Story, Record)) -> Story {
    story.gap(&record, B);
    story
}

#[test]
fn a_record_that_everybody_has_may_be_pruned_before_a_stalled_application_reads_it() {
    with_gap_at_b(stalled(Story::with(budgeted()), &[A, C])).keeps_all();
}

#[test]
fn nothing_is_pruned_without_a_budget() {
    with_gap_at_b(stalled(Story::new(), &[A, C])).breaks(Promise::P3, "needless gap");
}

#[test]
fn a_full_disk_may_overtake_a_later_subscriber_only_while_it_stalls() {
    let with_gap = |may_prune, stalls| {
        let mut story = Story::with(Setup { may_prune, ..setup() });
        story.observe(Observation::Joined(B));
        if stalls {
            story.at(1.0).change(B, NodeChange::Pause);
        }
        let record = story.at(2.0).write(A, FINDING);
        if stalls {
            story.at(5.0).change(B, NodeChange::Resume);
        }
        story.deliver(&record, &[A, B, C]);
        story.observe(Observation::JoinerGap { node: B, place: record.id });
        story
    };
    with_gap(true, true).keeps_all();
    with_gap(true, false).breaks(Promise::P3, "needless gap");
    with_gap(false, true).breaks(Promise::P3, "needless gap");
}

#[test]
fn a_named_cursor_holds_pruning_back() {
    let story = Story::with(Setup { named_cursors: NodeSet::of(B), ..budgeted() });
    with_gap_at_b(stalled(story, &[A, C])).breaks(Promise::P3, "needless gap");
}

#[test]
fn a_teammate_that_lacks_a_record_holds_pruning_back_until_it_is_retired() {
    let with_c = |change| {
        let mut story = Story::with(budgeted());
        story.change(C, change);
        with_gap_at_b(stalled(story, &[A]))
    };
    with_c(NodeChange::PowerOff).breaks(Promise::P3, "needless gap");
    with_c(NodeChange::Retire).keeps_all();
}

#[test]
fn a_newcomer_is_owed_all_that_is_written_once_it_has_been_added() {
    let with_gap_in_record_of = |seconds| {
        let mut setup = budgeted();
        setup.team.newcomers = 1;
        let mut story = Story::with(setup);
        let add = vec![Newcomer::named("c")];
        let call = story.ask(A, Request::Change(Change { add, ..Change::default() }));
        story.at(1.0).answer(call, Outcome::Done);
        let record = story.at(seconds).write(A, FINDING);
        story.deliver(&record, &[A, B]);
        story.at(3.0).gap(&record, C);
        story
    };
    with_gap_in_record_of(1.0).keeps_all();
    with_gap_in_record_of(2.0).breaks(Promise::P3, "needless gap");
}

#[test]
fn an_application_that_keeps_up_is_given_every_record() {
    let with_gap = |applications_may_lag| {
        let mut story = Story::with(Setup { applications_may_lag, ..budgeted() });
        let record = story.write(A, FINDING);
        story.deliver(&record, &[A, C]);
        with_gap_at_b((story, record))
    };
    with_gap(false).breaks(Promise::P3, "needless gap");
    with_gap(true).keeps_all();
}

#[test]
fn records_may_be_pruned_while_they_wait_for_an_earlier_boot() {
    let mut story = Story::with(budgeted());
    let early = story.write(A, FINDING);
    story.at(1.0).restart(A, None);
    let [pruned, kept] = [3.0, 4.0].map(|at| story.at(at).write(A, FINDING));
    for record in [&early, &pruned, &kept] {
        story.deliver(record, &[A]);
    }
    for node in [B, C] {
        story.at(9.0).deliver(&early, &[node]);
        story.gap(&pruned, node);
        story.deliver(&kept, &[node]);
    }
    story.keeps_all();
}

#[test]
fn a_wiped_node_may_find_pruned_only_what_it_had() {
    let written_at = |wiped_first| {
        let mut story = Story::with(Setup { named_cursors: NodeSet::of(B), ..budgeted() });
        if wiped_first {
            story.at(1.0).wipe(B);
        }
        let record = story.at(3.0).write(A, FINDING);
        story.deliver(&record, &[A, C]);
        if !wiped_first {
            story.deliver(&record, &[B]);
            story.at(4.0).wipe(B);
        }
        with_gap_at_b((story, record))
    };
    written_at(false).keeps_all();
    written_at(true).breaks(Promise::P3, "needless gap");
}

#[test]
fn a_gap_that_ends_inside_a_record_stands_for_it_only_if_it_may_be_pruned() {
    let cut = |named_cursors| {
        let (mut story, record) = stalled(Story::with(Setup { named_cursors, ..budgeted() }), &[A, C]);
        story.observe(Observation::Gap { node: B, place: RecordId { seq: record.id.seq - 1, ..record.id } });
        story
    };
    cut(NodeSet::EMPTY).keeps_all();
    cut(NodeSet::of(B)).breaks(Promise::P3, "never got");
}

#[test]
fn a_current_value_is_never_pruned() {
    let mut story = Story::with(budgeted());
    let value = story.write(A, TILE);
    story.deliver(&value, &[A, B, C]);
    story.at(1.0).wipe(B);
    story.gap(&value, B);
    story.breaks(Promise::P4, "did not end with");
}

#[test]
fn one_gap_may_stand_for_pruned_boots_on_both_sides_of_damage() {
    for may_prune in [true, false] {
        let mut story = Story::with(Setup { may_prune, ..setup() });
        story.at(1.0).change(B, NodeChange::Pause);
        let earlier = story.at(2.0).write(A, FINDING);
        story.at(3.0).restart(A, None);
        story.deliver(&earlier, &[A, C]);
        story.at(4.0).restart(A, Some(NodeChange::Damage));
        let later = story.write(A, FINDING);
        story.deliver(&later, &[A, C]);
        story.at(6.0).change(B, NodeChange::Resume);
        story.gap(&later, B);
        assert_eq!(story.finish().violations.is_empty(), may_prune);
    }
}
