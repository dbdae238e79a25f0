//! A version that takes another's place pays for what it is larger.

use rille_core::Refusal;

use super::*;

#[test]
fn a_third_quick_version_is_checked_against_the_air() {
    let (mut team, kind) = team(2, true, Policy::Latest, 2);
    change(&mut team, |file| file.types[kind.index()].limits.as_mut().unwrap().max_rate = 1000.0);
    let keys: Vec<_> = (0..60).map(|key| format!("track-{key}")).collect();
    let mut write = |size| {
        let payload = noise(0, size);
        team.call_write(0, kind, &keys.iter().map(|key| (key.as_str(), &payload[..])).collect::<Vec<_>>())
    };
    assert!(write(8).is_ok() && write(8).is_ok());
    assert!(matches!(write(2000), Err(Refusal::OverRate(_))));
    assert!(write(8).is_ok());
}
