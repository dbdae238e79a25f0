//! Open bugs of bulk `all` streams, which `docs/known-issues.md` lists. Each test asserts the right behaviour, and is expected to fail.

use rille_core::{Start, Token};
use rille_log::SimDisk;

use crate::team::*;

#[test]
#[should_panic(expected = "they come out of order")]
fn a_full_node_gives_the_records_of_an_earlier_disk_first() {
    let mut team = Script::new(3, BUDGET);
    team.run(3);
    team.group(&[0, 1]);
    for number in 0..20 {
        if number == 10 {
            team.run(10);
            team.replace_disk(0, SimDisk::new(9));
            team.run(10);
        }
        team.write(0, ALL, "", &[number; 60_000]);
    }
    team.run(10);
    team.fill(2);
    let (subscription, _) = team.subscribe(2, ALL, Start::Token(Token::default()));
    team.group(&[1, 2]);
    let mut numbers = Vec::new();
    for _ in 0..300 {
        let records = team.drain(2, subscription).into_iter().filter_map(|event| event.record);
        numbers.extend(records.filter(|it| it.id.origin.index() == 0).map(|it| it.payload[0]));
        team.run_lossy(100, 0, 0);
    }
    assert!(numbers.is_sorted(), "they come out of order: {numbers:?}");
}
