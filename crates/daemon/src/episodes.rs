//! Logs changes of status: one line when a problem or an outage begins, and one when it ends.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use rille_core::Link;

use crate::boot::Boot;
use crate::clock::Alarm;
use crate::shared::Shared;

/// Also bounds how much a flapping link can log.
const PERIOD: Duration = Duration::from_secs(2);

/// Sleeps on `alarm`, because while one of Tokio's timers is set, every wait of the thread sets one in the kernel.
pub async fn report(shared: Arc<Shared>, mut alarm: Alarm) -> io::Result<()> {
    let team = shared.team();
    let mut links = vec![Link::Down; team.nodes.len()];
    let mut problems = BTreeMap::new();
    loop {
        let look = |boot: &mut Boot, now| (boot.node.links(now).collect::<Vec<_>>(), boot.node.problems(now));
        if let Ok((peers, current)) = shared.with_boot(look) {
            for (node, link) in peers {
                if std::mem::replace(&mut links[node.index()], link) != link {
                    tracing::info!("{} {}", team.nodes[node.index()], describe(link));
                }
            }
            let current = shared.with_link_problems(current).into_iter();
            let current = current.map(|problem| (gist(&problem), problem)).collect();
            log_changes(&problems, &current);
            problems = current;
        }
        alarm.ring_at(shared.clock.now() + PERIOD).await?;
    }
}

fn describe(link: Link) -> &'static str {
    match link {
        Link::Up => "is in reach",
        Link::OneWay => "is heard, but does not hear this node",
        Link::Down => "is out of reach",
        Link::Retired => "has been retired",
    }
}

fn log_changes(before: &BTreeMap<String, String>, now: &BTreeMap<String, String>) {
    for (_, problem) in before.iter().filter(|(gist, _)| !now.contains_key(*gist)) {
        tracing::info!("no longer: {problem}");
    }
    for (_, problem) in now.iter().filter(|(gist, _)| !before.contains_key(*gist)) {
        tracing::warn!("{problem}");
    }
}

/// A problem without its figures, which change while it lasts.
fn gist(problem: &str) -> String {
    problem.split(' ').filter(|word| !word.starts_with(|c: char| c.is_ascii_digit())).collect()
}
