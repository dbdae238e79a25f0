//! How the whole team's status is printed.

use std::time::Duration;

use rille_client::proto::{TeamStatus, Teammate};
use serde_json::{Value, json};

use super::Printable;
use super::text::{list, percent, safe, size, span, table};

impl Printable for TeamStatus {
    fn text(&self) -> String {
        table(
            ["NODE", "AS OF", "VERSION", "KEY", "WAITING", "DRAIN", "HEARS, WITH LOSS"],
            self.nodes.iter().map(row),
        )
    }

    fn json(&self) -> Value {
        json!({"nodes": self.nodes})
    }
}

fn row(it: &Teammate) -> [String; 7] {
    let Some(age) = it.age_ms.map(Duration::from_millis) else {
        return [&safe(&it.node), "never", "-", "-", "-", "-", "-"].map(String::from);
    };
    let waiting: Vec<_> =
        it.waiting.iter().map(|each| format!("{} {}", each.r#type, size(each.bytes))).collect();
    let drain =
        it.slowest.as_ref().map(|node| format!("{} for {node}", span(Duration::from_millis(it.drain_ms))));
    let more = (it.hears_more > 0).then(|| format!("{} more", it.hears_more));
    let hears: Vec<_> =
        it.hears.iter().map(|link| format!("{} {}", link.node, percent(link.loss))).chain(more).collect();
    [
        safe(&it.node),
        span(age) + " ago",
        safe(&it.version),
        safe(it.keys.join(", old ")),
        list(&waiting),
        drain.map_or("-".into(), safe),
        list(&hears),
    ]
}
