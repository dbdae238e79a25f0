//! Fills the bulk `all` streams of a case of another focus with small messages.

use rille_scenario::Scenario;
use rille_types::Policy;

use super::draw::Draw;

impl Draw {
    pub fn case_with_messages(&mut self, seed: u64) -> String {
        loop {
            let (_, text) = self.other_case(seed);
            let team = Scenario::parse(&text).expect("a drawn scenario is valid").team;
            let streams = team.types.iter().filter(|def| def.policy == Policy::All && def.limits.is_none());
            let heads: Vec<_> = streams.map(|def| format!("load]]\ntype = {:?}\n", def.name)).collect();
            let fill = |table: &str| match heads.iter().find(|head| table.starts_with(*head)) {
                Some(head) if !table.contains("content =") => {
                    table.replacen(head, &format!("{head}content = \"transform\"\n"), 1)
                }
                _ => table.to_owned(),
            };
            let case = text.split("[[").map(fill).collect::<Vec<_>>().join("[[");
            if case != text && Scenario::parse(&case).is_ok() {
                return case;
            }
        }
    }
}
