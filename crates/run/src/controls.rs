//! What a person can type to a team that is up.

use std::io::{BufRead, stdin};

use anyhow::{Context, Result, bail, ensure};
use rille_scenario::{Change, Scenario};
use rille_types::NodeSet;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

/// The lines that [`up`](crate::up) takes.
pub const CONTROLS: &str = "`cut NODE [NODE]`, `join NODE [NODE]`, `sleep NODE` or `wake NODE`";

/// The lines of standard input. A background job gets none, since reading its terminal would stop it.
pub(crate) fn typed_lines() -> UnboundedReceiver<String> {
    let (typed, lines) = unbounded_channel();
    if !rustix::termios::tcgetpgrp(stdin()).is_ok_and(|foreground| foreground != rustix::process::getpgrp()) {
        // Tokio's reader would keep the program from ending.
        std::thread::spawn(move || {
            stdin()
                .lock()
                .split(b'\n')
                .map_while(Result::ok)
                .try_for_each(|line| typed.send(String::from_utf8_lossy(&line).into()))
        });
    }
    lines
}

/// What a line asks for.
pub(crate) fn changes(scenario: &Scenario, line: &str) -> Result<Vec<Change>> {
    let (team, mut words) = (&scenario.team, line.split_whitespace());
    let Some(verb) = words.next().map(str::to_lowercase) else { return Ok(Vec::new()) };
    let node = |name| team.node_id(name).with_context(|| format!("no node is called {name:?}"));
    let (one, others) = match (&*verb, &words.map(node).collect::<Result<Vec<_>>>()?[..]) {
        ("sleep", &[node]) => return Ok(vec![Change::PowerOff(node)]),
        ("wake", &[node]) => return Ok(vec![Change::PowerOn(node)]),
        ("cut" | "join", &[one]) => (one, team.everyone()),
        ("cut" | "join", &[one, other]) => (one, NodeSet::of(other)),
        _ => bail!("type {CONTROLS}"),
    };
    let mut changes = Vec::new();
    for (radio, spec) in scenario.radios.iter().enumerate().filter(|(_, spec)| spec.nodes.contains(one)) {
        let loss = (verb == "join").then_some(spec.settings.loss);
        for other in ((others & spec.nodes) - NodeSet::of(one)).iter() {
            changes.extend([(one, other), (other, one)].map(|(from, to)| Change::Link {
                radio,
                from,
                to,
                loss,
            }));
        }
    }
    ensure!(!changes.is_empty(), "a link takes two nodes that have the same radio");
    Ok(changes)
}
