use rille_check::{Observation, Promise, Record};
use rille_types::NodeId;

use crate::story::*;

/// `a` writes a record that only `c` gets, loses its disk, and writes another.
fn across_a_fault() -> (Story, [Record; 2]) {
    let mut story = Story::unsettled();
    let first = story.write(A, FINDING);
    story.deliver(&first, &[C]);
    story.wipe(A);
    let second = story.at(2.0).write(A, FINDING);
    (story, [first, second])
}

#[test]
fn demands_the_break_and_the_mark_of_a_late_record() {
    let cases =
        [(false, true, "not told of the break"), (true, false, "not told that it is late"), (true, true, "")];
    for (has_break, has_late, evidence) in cases {
        let (mut story, [first, second]) = across_a_fault();
        if has_break {
            story.observe(Observation::AfterBreak(B, second.id));
        }
        story.deliver(&second, &[B]);
        if has_late {
            story.observe(Observation::Late(B, first.id));
        }
        story.deliver(&first, &[B]);
        match evidence {
            "" => story.keeps_all(),
            _ => drop(story.breaks(Promise::P3, evidence)),
        }
    }
}

#[test]
fn objects_to_needless_marks() {
    let (mut story, [first, _]) = across_a_fault();
    story.observe(Observation::Late(B, first.id));
    story.deliver(&first, &[B]);
    story.breaks(Promise::P3, "has had nothing later");

    let mut story = Story::unsettled();
    let record = story.write(A, FINDING);
    story.observe(Observation::AfterBreak(B, record.id));
    story.deliver(&record, &[B]);
    story.breaks(Promise::P3, "a disk fault that has not been");
}

fn deliver_in_doubt(story: &mut Story, record: &Record, node: NodeId) {
    story.observe(Observation::AfterBreak(node, record.id));
    story.observe(Observation::Late(node, record.id));
    story.deliver(record, &[node]);
}

#[test]
fn a_teammates_fault_excuses_no_mark() {
    let (mut story, _) = across_a_fault();
    let record = story.write(B, FINDING);
    deliver_in_doubt(&mut story, &record, C);
    story.breaks(Promise::P3, "a disk fault that has not been");
}

#[test]
fn the_order_is_unknown_only_until_the_team_has_been_together() {
    let doubted = |at| {
        let (mut story, [_, second]) = across_a_fault();
        deliver_in_doubt(&mut story, &second, C);
        let third = story.at(at).write(A, FINDING);
        deliver_in_doubt(&mut story, &third, C);
        story
    };
    doubted(10.0).keeps_all();
    doubted(30.0).breaks(Promise::P3, "in unknown order");
}

#[test]
fn no_break_lies_within_a_boot() {
    let (mut story, [_, second]) = across_a_fault();
    story.observe(Observation::AfterBreak(C, second.id));
    story.deliver(&second, &[C]);
    let [third, fourth] = [(); 2].map(|()| story.write(A, FINDING));
    story.deliver(&third, &[C]);
    story.observe(Observation::AfterBreak(C, fourth.id));
    story.deliver(&fourth, &[C]);
    story.breaks(Promise::P3, "the same boot that had none");
}

#[test]
fn a_repeat_is_judged_by_its_own_mark_and_leaves_that_to_no_later_delivery() {
    for is_marked in [true, false] {
        let (mut story, [first, second]) = across_a_fault();
        story.observe(Observation::AfterBreak(C, second.id));
        story.deliver(&second, &[C]);
        story.restart(C, None);
        story.observe(Observation::Rewound(C));
        story.repeat(&second, C);
        if is_marked {
            story.observe(Observation::Late(C, first.id));
        }
        story.repeat(&first, C);
        story.at(3.0).wipe(C);
        story.deliver(&first, &[C]);
        if is_marked {
            story.keeps_all()
        } else {
            drop(story.breaks(Promise::P3, "not told that it is late"))
        }
    }
}
