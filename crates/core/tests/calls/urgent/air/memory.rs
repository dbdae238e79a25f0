//! Living records take a bounded part of the memory, whatever their expiry.

use rille_core::Refusal;

use super::*;

#[test]
fn a_type_is_refused_while_its_living_records_fill_its_part_of_the_memory() {
    for policy in [Policy::None, Policy::All, Policy::Latest] {
        let (mut team, kind) = team(32, true, policy, 60);
        team.nodes.truncate(1);
        let other = TypeId(kind.0 + 1);
        team.team.types.push(team.team.types[kind.index()].clone());
        team.team.types[other.index()].name = "other".into();
        change(&mut team, |file| {
            file.radio.rate_bps = 1_000_000_000;
            let limits = file.types[kind.index()].limits.as_mut().unwrap();
            (limits.max_bytes, limits.max_rate) = (100_000, 1e6);
        });
        let payload = noise(0, 100_000);
        let write = |team: &mut Script, key: usize| {
            play(team, if policy == Policy::None { 0 } else { 400 }, everybody);
            team.write_all(0, kind, &[(&key.to_string(), &payload)]).map(drop)
        };
        let refusal = (0..1000).find_map(|key| write(&mut team, key).err());
        assert!(matches!(&refusal, Some(Refusal::OverRate(why)) if why.contains("`expiry`")), "{refusal:?}");
        team.write(0, other, "", b"another type");
        team.run(61);
        write(&mut team, 0).unwrap();
    }
}
