//! All that the page says. It only draws this.

use std::cmp::Reverse;
use std::collections::HashMap;

use rille_client::proto::{PendingClaim, TeamStatus, task, transfer};
use rille_client::{Status, Task, Transfer};
use serde_json::{Value, json};

use crate::commands::client::text::safe;
use crate::commands::client::{Printable, files, status, tasks, team};

/// The columns of `rille status --team` that the page leaves out, and that after which it adds the role.
const KEY_COLUMN: usize = 4;
const ROLE_COLUMN: usize = 1;

/// The order in which tasks have changed, which the node does not keep.
#[derive(Default)]
pub struct TaskOrder {
    changes: u64,
    last: HashMap<String, (Task, u64)>,
}

impl TaskOrder {
    pub fn note(&mut self, task: Task) {
        if self.last.get(&task.name).is_none_or(|(known, _)| *known != task) {
            self.changes += 1;
            self.last.insert(task.name.clone(), (task, self.changes));
        }
    }

    fn place(&self, task: &Task) -> u64 {
        self.last.get(&task.name).filter(|(known, _)| known == task).map_or(u64::MAX, |(_, place)| *place)
    }
}

/// `transfers`: `None` if files are held up.
pub fn content(
    status: &Status,
    team: &TeamStatus,
    claims: Vec<Task>,
    order: &TaskOrder,
    transfers: Option<Vec<Transfer>>,
) -> Value {
    let mut page = team.json();
    let mut rows = Vec::new();
    for (place, node) in team.nodes.iter().enumerate() {
        let role =
            status.peers.iter().find(|peer| peer.node == node.node).map_or(&status.role, |peer| &peer.role);
        let drawn = &mut page["nodes"][place];
        (drawn["label"], drawn["role"], drawn["evidence"]) =
            (json!(safe(&node.node)), json!(role), json!(team::evidence(node)));
        let mut cells = Vec::from(team::row(team, node));
        cells.remove(KEY_COLUMN);
        cells.insert(ROLE_COLUMN, role.clone());
        rows.push((!team::is_cut_off(node), json!({"class": drawn["state"], "cells": cells})));
    }
    rows.sort_by_key(|(is_usual, _)| *is_usual);
    for (place, link) in team.links.iter().enumerate() {
        page["links"][place]["evidence"] = team::link_line(link).into();
    }
    let wants = status
        .wants
        .iter()
        .map(|wanted| row(true, [safe(&wanted.node), safe(&wanted.kind), status::wanted_keys(wanted)]));
    page["team"] = safe(&status.team).into();
    page["node"] = status.node.clone().into();
    page["rate_bps"] = status.rate_bps.into();
    page["census"] = team::census(team).into();
    page["problems"] = status.problems.iter().map(safe).collect();
    page["rows"] = json!({
        "nodes": Value::from_iter(rows.into_iter().map(|(_, row)| row)),
        "claims": claim_rows(&status.pending_claims, claims, order),
        "wants": Value::from_iter(wants),
        "transfers": transfers.map(|transfers| transfer_rows(transfers, &status.node)),
    });
    page
}

fn row<const N: usize>(is_running: bool, cells: [String; N]) -> Value {
    json!({"class": if is_running { "" } else { "ended" }, "cells": cells[..]})
}

/// This node's requests without an answer, then the tasks that are held, and then the rest. The latest change comes first.
fn claim_rows(pending: &[PendingClaim], mut claims: Vec<Task>, order: &TaskOrder) -> Vec<Value> {
    let request = |pending: &PendingClaim| {
        let known =
            claims.iter().find(|task| task.name == pending.subject && task.state() != task::State::Free);
        let [_, _, node, fence] = known.map(tasks::row).unwrap_or_default();
        let state = format!("pending {}: {}", pending.request, pending.cause());
        row(true, [safe(&pending.subject), safe(state), node, fence])
    };
    let mut rows: Vec<_> = pending.iter().map(request).collect();
    let is_running = |task: &Task| matches!(task.state(), task::State::Held | task::State::Unconfirmed);
    claims.retain(|task| pending.iter().all(|pending| pending.subject != task.name));
    claims.sort_by_cached_key(|task| Reverse((is_running(task), order.place(task))));
    rows.extend(claims.iter().map(|task| row(is_running(task), tasks::row(task))));
    rows
}

/// The rows of `rille transfers`: first the files that are on their way, and the newest first.
fn transfer_rows(mut transfers: Vec<Transfer>, me: &str) -> Vec<Value> {
    use transfer::State::{NoRoom, Receiving, Sending, Uploading};
    let is_running = |file: &Transfer| matches!(file.state(), Uploading | Sending | Receiving | NoRoom);
    transfers.reverse();
    transfers.sort_by_key(|file| !is_running(file));
    let rows = |file| files::rows(file, me).into_iter().map(move |cells| row(is_running(file), cells));
    transfers.iter().flat_map(rows).collect()
}
