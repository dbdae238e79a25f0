//! Whether a scenario's numbers leave room for any protocol to deliver every urgent record within 500 ms.

use std::collections::BTreeMap;

use rille_scenario::{Change, Load, Scenario};
use rille_types::{NodeId, NodeSet, Policy, Time};

const DEADLINE: f64 = 0.5;

/// Whether the worst case of one record fits, and so does each backlog that it can wait behind. A spell of slow fsyncs
/// does not count, since the checker excuses just the records that meet it.
pub fn deadline_is_possible(scenario: &Scenario) -> bool {
    scenario.worst_delay(scenario.sync) <= DEADLINE
        && !scenario.loads.iter().any(|load| has_long_backlog(scenario, load))
}

fn has_long_backlog(scenario: &Scenario, load: &Load) -> bool {
    let definition = &scenario.team.types[load.kind.index()];
    let (Policy::All, Some(limits), Some(every)) = (definition.policy, definition.limits, load.every) else {
        return false;
    };
    let (least, most) = (*load.bytes.start() as f64, *load.bytes.end() as f64);
    let crossing = |absence: f64| {
        let records = absence.min(limits.expiry.as_secs_f64()) / every.as_secs_f64();
        scenario.airtime(records * (least + most) / 2.0) / (1.0 - scenario.failure(scenario.radio().loss))
    };
    // A new record waits for the living ones that its listener missed. Each origin writes one within `every`
    // of the link's return, so all of their backlogs must cross by then and the deadline.
    returns(scenario, load.nodes).values().any(|absences| {
        let crossings = absences.values().map(|absence| crossing(*absence));
        crossings.clone().fold(crossings.sum::<f64>() - every.as_secs_f64(), f64::max) > DEADLINE
    })
}

/// For some origins, the seconds of their records that a listener has missed.
type Absences = BTreeMap<NodeId, f64>;

/// Each time in the run at which links return between awake nodes, with the `origins` that this concerns.
fn returns(scenario: &Scenario, origins: NodeSet) -> BTreeMap<Time, Absences> {
    let mut awake_since: BTreeMap<_, _> = scenario.node_ids().map(|node| (node, Time::ZERO)).collect();
    let mut down_since = BTreeMap::new();
    let mut returns = BTreeMap::<_, Absences>::new();
    for (at, change) in scenario.timeline().take_while(|(_, change)| *change != Change::End) {
        match change {
            Change::PowerOff(node) | Change::Pause(node) => _ = awake_since.remove(&node),
            Change::Awake(node) => _ = awake_since.insert(node, at),
            Change::Link { from, to, loss, .. } if origins.contains(from) => {
                // Every link is down until it is first told of.
                let down = down_since.insert((from, to), loss.is_none().then_some(at));
                if let (Some(down), Some(&woke)) = (down.unwrap_or(Some(Time::ZERO)), awake_since.get(&from))
                    && awake_since.contains_key(&to)
                {
                    let longest = returns.entry(at).or_default().entry(from).or_default();
                    *longest = longest.max((at - down.max(woke)).as_secs_f64());
                }
            }
            _ => {}
        }
    }
    returns
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_numbers_decide() {
        let kestrel = Scenario::load("kestrel-short").unwrap();
        let possible_with = |edit: fn(&mut Scenario)| {
            let mut scenario = kestrel.clone();
            edit(&mut scenario);
            deadline_is_possible(&scenario)
        };
        assert!(possible_with(|_| {}));
        assert!(!possible_with(|scenario| scenario.radios[0].settings.rate_bps = 50_000));
        assert!(!possible_with(|scenario| scenario.radios[0].settings.loss = 0.8));
        assert!(!possible_with(|scenario| scenario.radios[0].settings.loss_burst = 20.0));
        assert!(!possible_with(|scenario| scenario.sync = std::time::Duration::from_millis(300)));
    }

    /// Whether the deadline is possible in a minute of warnings that live for `expiry`.
    fn possible(expiry: &str, absences: &str) -> bool {
        let text = format!(
            r#"name = "backlog"
            duration = "1m"
            node = [{{ name = "a" }}, {{ name = "b" }}]
            type = [{{ name = "warning", policy = "all", urgency = "time-sensitive", expiry = "{expiry}" }}]
            load = [{{ type = "warning", nodes = ["a"], every = "100ms", bytes = 500 }}]
            {absences}"#
        );
        deadline_is_possible(&Scenario::parse(&text).unwrap())
    }

    #[test]
    fn a_backlog_counts_only_while_it_lives_and_only_after_an_absence() {
        let apart_until = |at| format!(r#"topology = [{{ at = "0s", groups = [] }}, {{ at = "{at}" }}]"#);
        assert!(possible("2s", &apart_until("20s")));
        assert!(possible("20s", &apart_until("2s")));
        assert!(!possible("20s", &apart_until("20s")));
    }

    #[test]
    fn only_outages_that_end_within_the_run_count() {
        assert!(possible("20s", r#"outages = { up = 0.5, mean_up = "1000h" }"#));
        assert!(!possible("20s", r#"outages = { up = 0.1, mean_up = "2s" }"#));
    }
}
