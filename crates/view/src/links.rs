//! Judges each link by the word of its ends.

use rille_types::{NodeId, NodeSet};
use rille_wire::Bulletins;

use crate::reach::Reach;
use crate::{LinkCondition, LinkView};

/// The percentage of lost frames from which a link is lossy.
const LOSSY: u8 = 25;

pub fn judge(reach: &Reach) -> Vec<LinkView> {
    let nodes = reach.bulletins.nodes;
    let pairs = nodes.iter().flat_map(|a| (nodes - NodeSet::all(a.index() + 1)).iter().map(move |b| [a, b]));
    pairs.filter_map(|ends| link(reach, ends)).collect()
}

fn link(reach: &Reach, ends @ [a, b]: [NodeId; 2]) -> Option<LinkView> {
    let Bulletins { links, figures, is_meeting, .. } = reach.bulletins;
    // Each end with the other one. The newer word decides, but a deaf end cannot know that it is heard.
    let sides = [(a, b), (b, a)];
    let words = || sides.into_iter().filter_map(|(end, other)| Some((end, other, reach.testimony(end)?)));
    let newest = words().min_by_key(|(.., word)| word.age);
    let hearing = words()
        .filter(|(_, other, word)| word.said.one_way.contains(*other))
        .min_by_key(|(.., word)| word.age);
    let losses = sides.iter().filter_map(|(end, other)| {
        figures.get(end)?.said.hears.iter().find(|(node, _)| node == other).map(|(_, loss)| *loss)
    });
    let bare = |state, age| LinkView { ends, state, age, loss: None, radios: Vec::new() };
    match (newest, hearing) {
        (Some((_, other, word)), _) if (word.said.neighbours & reach.stopped).contains(other) => {
            Some(bare(LinkCondition::Unknown, word.age))
        }
        (Some((_, other, word)), _) if word.said.neighbours.contains(other) => {
            let loss = losses.max();
            let state = if loss >= Some(LOSSY) { LinkCondition::Lossy } else { LinkCondition::Up };
            let told = sides.iter().filter_map(|(end, other)| Some((figures.get(end)?, *other)));
            let radios = told.min_by_key(|(it, _)| it.age).into_iter().flat_map(|(it, other)| {
                it.said
                    .radios
                    .iter()
                    .enumerate()
                    .filter(move |(_, nodes)| nodes.contains(other))
                    .map(|(radio, _)| radio)
            });
            Some(LinkView { loss, radios: radios.collect(), ..bare(state, word.age) })
        }
        (_, Some((end, other, word))) => {
            Some(LinkView { ends: [other, end], ..bare(LinkCondition::OneWay, word.age) })
        }
        (Some(_), None) => {
            let lost = sides.iter().filter_map(|(end, other)| reach.loss_of(*end, *other));
            // A witness names only a few lost links. The others show in the last word of an end that is cut off.
            let last_word = |&(end, other): &(NodeId, NodeId)| {
                let word = links.get(&end).filter(|_| reach.state(end).is_cut_off())?;
                word.said.neighbours.contains(other).then_some(word.age)
            };
            let age = lost.map(|(_, age)| age).min().or_else(|| sides.iter().find_map(last_word))?;
            let is_in_doubt = *is_meeting && ends.contains(&reach.bulletins.me);
            Some(bare(if is_in_doubt { LinkCondition::Unknown } else { LinkCondition::Gone }, age))
        }
        (None, None) => {
            let said = sides.iter().filter_map(|(end, other)| Some((links.get(end)?, *other)));
            let (word, other) = said.min_by_key(|(word, _)| word.age)?;
            word.said.neighbours.contains(other).then(|| bare(LinkCondition::Unknown, word.age))
        }
    }
}
