//! Corrects what each node says of its debts by what the whole team shows. A node's own routes are slower to learn.

use std::cmp::Reverse;
use std::time::Duration;

use rille_types::NodeId;
use rille_wire::{Debt, Figures, Obstacle};

use crate::reach::Reach;

/// The slowest of a node's debts that flow, with its time, and those that do not.
type Owed = (Option<(Debt, Duration)>, Vec<(Debt, Obstacle)>);

/// An old word shows neither kind.
pub fn owed_by(reach: &Reach, holder: NodeId) -> Owed {
    let Some(figures) = current_figures(reach, holder) else { return (None, Vec::new()) };
    let is_listed = |debt: &Debt| reach.bulletins.nodes.contains(debt.node);
    let mut blocked = Vec::new();
    if let Some((debt, said)) = figures.blocked.filter(|(debt, _)| is_listed(debt)) {
        // With several radios, the one that is up may leave the type out.
        let is_back = reach.hops(debt.node).is_some() && figures.radios.is_empty();
        let said = match (said, figures.waiting.first()) {
            (Obstacle::OutOfReach, Some((kind, _))) if is_back => Obstacle::Unknown(*kind),
            _ => said,
        };
        let is_vague = matches!(said, Obstacle::Unknown(_) | Obstacle::Stalled(_));
        blocked
            .push((debt, obstacle(reach, holder, figures, debt.node).filter(|_| is_vague).unwrap_or(said)));
    }
    let Some((debt, millis)) = figures.slowest.filter(|(debt, _)| is_listed(debt)) else {
        return (None, blocked);
    };
    let obstacle = obstacle(reach, holder, figures, debt.node);
    blocked.extend(obstacle.map(|obstacle| (debt, obstacle)));
    (obstacle.is_none().then_some((debt, Duration::from_millis(millis))), blocked)
}

/// What is known to wait for a node that is cut off.
pub fn held_for(reach: &Reach, node: NodeId) -> Vec<(NodeId, u64)> {
    if !reach.state(node).is_cut_off() {
        return Vec::new();
    }
    let held = |holder| {
        if holder == reach.bulletins.me {
            return reach.bulletins.owed.get(&node).copied();
        }
        let of_link = reach
            .loss_of(holder, node)
            .zip(reach.testimony(holder))
            .map(|((link, _), it)| (it.age, link.owed));
        let of_figures = current_figures(reach, holder).and_then(|figures| {
            let debts = [figures.slowest.map(|(debt, _)| debt), figures.blocked.map(|(debt, _)| debt)];
            let debt = debts.into_iter().flatten().find(|debt| debt.node == node)?;
            Some((reach.bulletins.figures[&holder].age, debt.bytes))
        });
        of_link.into_iter().chain(of_figures).min().map(|(_, bytes)| bytes)
    };
    let holders = reach.bulletins.nodes.iter().filter_map(|holder| Some((holder, held(holder)?)));
    let mut holders: Vec<_> = holders.filter(|(_, bytes)| *bytes > 0).collect();
    holders.sort_by_key(|(holder, bytes)| (Reverse(*bytes), reach.hops(*holder)));
    holders
}

fn current_figures<'a>(reach: &Reach<'a>, node: NodeId) -> Option<&'a Figures> {
    let figures = reach.bulletins.figures.get(&node)?;
    (figures.is_current && !reach.state(node).is_cut_off()).then_some(&figures.said)
}

/// What other nodes show to lie between `holder` and `to`.
fn obstacle(reach: &Reach, holder: NodeId, figures: &Figures, to: NodeId) -> Option<Obstacle> {
    if reach.state(to).is_cut_off() {
        return Some(Obstacle::OutOfReach);
    }
    let mut said = reach.bulletins.nodes.iter().filter_map(|node| current_figures(reach, node)?.blocked);
    let is_in_the_way = |(debt, obstacle): &(Debt, Obstacle)| match *obstacle {
        Obstacle::Full => debt.node == to,
        Obstacle::Unshared(node, kind) => {
            node.is_valid()
                && figures.waiting.iter().any(|(waiting, _)| *waiting == kind)
                && reach.is_only_way(holder, node, to)
        }
        _ => false,
    };
    said.find(is_in_the_way).map(|(_, obstacle)| obstacle)
}
