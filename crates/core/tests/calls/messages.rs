//! Small records share a base, and a base that no teammate has survives damage.

use rand::{Rng, SeedableRng};
use rille_content::{Content, Source};
use rille_core::{Start, Token};

use crate::deltas::{coding_team, noise};
use crate::team::*;

/// A stamp, a frame's name, and a pose in which two numbers change.
fn transform(frame: &str, number: u64) -> Vec<u8> {
    let mut random = rand_pcg::Pcg64::seed_from_u64(number);
    let pose: [f64; 7] =
        [random.random_range(8.0..9.0), random.random_range(2.0..3.0), 0.0, 0.0, 0.0, 0.6, 0.8];
    (number.to_le_bytes().into_iter().chain(frame.bytes()).chain(pose.into_iter().flat_map(f64::to_le_bytes)))
        .collect()
}

fn share_sent(team: &Script) -> f64 {
    let bytes = team.nodes[0].type_bytes()[ALL.index()];
    bytes.sent as f64 / bytes.written as f64
}

#[test]
fn mixed_messages_arrive_with_their_keys_in_half_of_their_bytes() {
    for budget in [None, BUDGET] {
        let (mut team, mut written) = (coding_team(2, budget), Vec::new());
        team.in_range[1] = false;
        for batch in 0..300 {
            let record = |number: u64| match number % 3 {
                0 => (String::new(), transform("base_link", number)),
                1 => ("arm".to_owned(), transform("the_left_arm_of_the_sampler/wrist", number)),
                _ => (number.to_string(), transform("base_link", number)),
            };
            written.extend((batch * 10..batch * 10 + 10).map(record));
            let records: Vec<_> =
                written[written.len() - 10..].iter().map(|(key, it)| (&key[..], &it[..])).collect();
            team.write_all(0, ALL, &records).unwrap();
        }
        assert!(share_sent(&team) < 0.5, "{}", share_sent(&team));
        team.restart(0);
        team.in_range[1] = true;
        team.run(5);
        let (subscription, _) = team.subscribe(1, ALL, Start::Token(Token::default()));
        let records = team.drain(1, subscription).into_iter().map(|event| event.record.unwrap());
        assert!(records.map(|record| (record.key, record.payload.to_vec())).eq(written));
    }
}

#[test]
fn random_messages_are_stored_as_they_are() {
    let [coded, plain] = [coding_team(1, None), Script::new(1, None)].map(|mut team| {
        noise(6400).chunks(64).for_each(|message| drop(team.write(0, ALL, "", message)));
        share_sent(&team)
    });
    assert_eq!(coded, plain);
}

#[test]
fn a_damaged_base_that_no_teammate_has_is_mended_from_its_spare() {
    let mut source = Source::new(Content::Terrain, 16 << 10, 1);
    let tiles: Vec<_> = (0..8).map(|_| source.next_version()).collect();
    let messages: Vec<_> = (0..800).map(|number| transform("base_link", number)).collect();
    let bases = [rille_codec::encode(&tiles[0]).unwrap()[100..132].to_vec(), messages[1].clone()];
    for (payloads, base) in [tiles, messages].into_iter().zip(bases) {
        // The damage is found by a read, by a start, or by a read whose repair a power cut then takes.
        for (reads, restarts) in [(false, false), (false, true), (true, true)] {
            let mut team = coding_team(2, None);
            team.in_range[1] = false;
            payloads.iter().for_each(|payload| drop(team.write(0, ALL, "key", payload)));
            assert!(share_sent(&team) < 0.5, "they are deltas");
            let all: Vec<_> = payloads.iter().cloned().map(Some).collect();
            team.damage_first(0, &base);
            assert!(team.export(0, ALL) == all);
            if reads {
                team.history(0, ALL);
            }
            if restarts {
                team.restart(0);
            }
            team.in_range[1] = true;
            team.run(10);
            assert!(team.history(1, ALL) == all && team.history(0, ALL) == all, "{reads}, {restarts}");
        }
    }
}

#[test]
fn a_bad_block_with_a_base_and_its_first_spare_costs_no_distant_message() {
    let messages: Vec<_> = (0..450).map(|number| transform("base_link", number)).collect();
    let mut team = coding_team(2, None);
    team.in_range[1] = false;
    messages.iter().for_each(|message| drop(team.write(0, ALL, "", message)));
    (0..2).for_each(|_| team.damage_first(0, &messages[1]));
    team.restart(0);
    team.in_range[1] = true;
    team.run(30);
    let later: Vec<_> = messages[3..].iter().cloned().map(Some).collect();
    assert!(team.history(1, ALL).ends_with(&later));
}
