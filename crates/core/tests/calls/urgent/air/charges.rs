//! A write is charged its own size.

use rille_core::Refusal;

use super::*;

#[test]
fn a_burst_is_judged_by_its_own_bytes_and_not_by_those_before_it() {
    let (mut team, kind) = team(2, true, Policy::All, 2);
    change(&mut team, |file| file.types[kind.index()].compress = true);
    let (empty, full) = ([0; 2000], noise(0, 2000));
    team.write_all(0, kind, &[("", &empty[..]); 100]).unwrap();
    team.run(2);
    assert!(matches!(team.call_write(0, kind, &[("", &full[..]); 100]), Err(Refusal::OverRate(_))));
}

#[test]
fn a_burst_is_refused_after_records_that_took_next_to_no_air() {
    let (mut team, kind) = team(2, true, Policy::All, 2);
    change(&mut team, |file| file.types[kind.index()].compress = true);
    (0..8).for_each(|_| drop(team.write(0, kind, "", &[0; 2000])));
    team.run(2);
    let full = noise(0, 2000);
    assert!(matches!(team.call_write(0, kind, &[("", &full[..]); 100]), Err(Refusal::OverRate(_))));
}
