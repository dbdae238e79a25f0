//! Orders files by when they were sent: by their times, unless more is known.

use std::collections::{BTreeMap, VecDeque};

use super::notes::{FileId, Manifest, Place};

pub fn oldest_first(mut files: Vec<(FileId, &Manifest)>) -> Vec<FileId> {
    files.sort_by_key(|(_, file)| file.rank());
    // No file counts as sent before an earlier one of its origin.
    let mut latest_ms = BTreeMap::new();
    let lifted = files.into_iter().map(|(id, file)| {
        let latest_ms = latest_ms.entry(&file.origin).or_default();
        *latest_ms = file.sent_ms.max(*latest_ms);
        (*latest_ms, (id, file))
    });
    let mut lifted = Vec::from_iter(lifted);
    lifted.sort_by_key(|(sent_ms, _)| *sent_ms);
    let files = Vec::from_iter(lifted.into_iter().map(|(_, file)| file));

    let mut ids = Vec::from_iter(files.iter().map(|(id, _)| *id));
    if files.iter().any(|(_, file)| !file.follows.is_empty()) {
        // Each name by itself, or one wrong clock would reorder the files of all names.
        let mut names = BTreeMap::<_, Vec<_>>::new();
        for (index, (_, file)) in files.iter().enumerate() {
            names.entry((&file.kind, &file.name)).or_default().push((index, *file));
        }
        for named in names.values() {
            for ((to, _), from) in named.iter().zip(after_those_followed(named)) {
                ids[*to] = files[from].0;
            }
        }
    }
    ids
}

/// The indices of some files in their order, but each after its origin's earlier ones and those that it [follows](Manifest::follows).
fn after_those_followed(files: &[(usize, &Manifest)]) -> Vec<usize> {
    let mut origins = BTreeMap::<_, VecDeque<_>>::new();
    for &(index, file) in files {
        origins.entry(&file.origin).or_default().push_back((index, file, Place::of(file)));
    }
    let take_next = || {
        let heads = || origins.values().filter_map(VecDeque::front);
        let waits = |file: &Manifest| heads().any(|(.., other)| file.follows(*other));
        let &(index, file, _) = heads().min_by_key(|(index, file, _)| (waits(file), *index))?;
        origins.get_mut(&file.origin)?.pop_front();
        Some(index)
    };
    std::iter::from_fn(take_next).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(origin: &str, name: &str, sent_ms: u64, follows: &[&Manifest]) -> Manifest {
        Manifest {
            kind: "file".into(),
            name: name.into(),
            origin: origin.into(),
            size: 0,
            sha256: [0; 32],
            offered: false,
            carry: false,
            sent_ms,
            epoch: Some(0),
            revision: 0,
            follows: follows.iter().map(|it| Place::of(it)).collect(),
        }
    }

    #[test]
    fn a_file_comes_after_those_of_its_name_that_it_follows_and_moves_no_other_name() {
        let (fast, fast_last) = (file("lander", "map", 900, &[]), file("lander", "picture", 901, &[]));
        let fast_later = file("lander", "map", 902, &[]);
        let (map, next_map) = (file("scout", "map", 10, &[&fast_last]), file("scout", "map", 11, &[]));
        let (plan, later_plan) = (file("scout", "plan", 12, &[&fast_last]), file("mule", "plan", 13, &[]));
        let order =
            oldest_first((1..).zip([&fast, &map, &next_map, &fast_later, &plan, &later_plan]).collect());
        let among = |ids: &[FileId]| Vec::from_iter(order.iter().copied().filter(|id| ids.contains(id)));
        assert_eq!([among(&[1, 2, 3, 4]), among(&[5, 6])], [vec![1, 2, 3, 4], vec![5, 6]]);
    }
}
