//! The protocol's source keeps its shape: its parts import each other in no cycle, and no two types share a name.
//! Cargo forbids cycles between the crates. This looks at the top modules of `wire` and `core`, and at the scheduler.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// A file without its comments and unit tests.
struct Source {
    /// From its crate's name on, and without `src`, `.rs`, `lib` or `mod`.
    module: Vec<String>,
    code: String,
}

fn sources_in(folder: &Path, parent: &[String]) -> Vec<Source> {
    let mut sources = Vec::new();
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let name = path.file_stem().unwrap().to_str().unwrap();
        let module =
            [parent, &Vec::from_iter((name != "mod" && name != "lib").then(|| name.to_owned()))].concat();
        if name == "tests" {
            continue;
        } else if path.is_dir() {
            sources.extend(sources_in(&path, &module));
        } else {
            let text = fs::read_to_string(&path).unwrap();
            let lines = text.split("#[cfg(test)]\nmod tests {").next().unwrap().lines();
            let code: Vec<_> = lines.filter(|line| !line.trim_start().starts_with("//")).collect();
            sources.push(Source { module, code: code.join("\n") });
        }
    }
    sources
}

fn sources_of(name: &str) -> Vec<Source> {
    sources_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(name).join("src"), &[name.to_owned()])
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphanumeric() && letter != '_').filter(|word| !word.is_empty())
}

impl Source {
    /// The types and traits that it declares. A trait's associated types are indented, and are left out.
    fn types(&self) -> impl Iterator<Item = &str> {
        self.code.lines().filter_map(|line| {
            let item = line.trim_start();
            let item = if item.starts_with("pub(") { item.split_once(") ")?.1 } else { item };
            match item.trim_start_matches("pub ").split_once(' ')? {
                ("struct" | "enum" | "trait", rest) => words(rest).next(),
                ("type", rest) if !line.starts_with(' ') => words(rest).next(),
                _ => None,
            }
        })
    }

    /// What it names at the crate's root: top modules, and what `lib.rs` exports.
    fn imports(&self) -> Vec<String> {
        let code = self.code.replace(&"super::".repeat(self.module.len() - 1), "crate::");
        let names = |path: &str| -> Vec<String> {
            match path.strip_prefix('{') {
                Some(list) => words(list.split(';').next().unwrap()).map(String::from).collect(),
                None => words(path).take(1).map(String::from).collect(),
            }
        };
        code.split("crate::").skip(1).flat_map(names).collect()
    }
}

#[test]
fn no_two_types_share_a_name() {
    let crates = ["wire", "link", "store", "bulk", "urgent", "core"].map(sources_of);
    let mut declared = BTreeMap::<_, Vec<_>>::new();
    for source in crates.iter().flatten() {
        source.types().for_each(|name| declared.entry(name).or_default().push(source.module.join("::")));
    }
    assert_eq!(declared["Store"], ["store"]);
    declared.retain(|_, modules| modules.len() > 1);
    assert!(declared.is_empty(), "{declared:?}");
}

#[test]
fn the_top_modules_import_each_other_in_no_cycle() {
    assert_no_cycle("wire", ("intervals", "rate"));
    assert_no_cycle("core", ("node", "subscription"));
}

#[test]
fn links_know_nothing_of_the_scheduler() {
    let (scheduler, links): (Vec<_>, Vec<_>) = sources_of("link")
        .into_iter()
        .partition(|source| source.module.get(1).is_some_and(|top| top == "scheduler"));
    assert!(!scheduler.is_empty() && !links.is_empty());
    for source in links {
        assert!(!source.code.contains("scheduler::"), "{:?}", source.module);
    }
}

fn assert_no_cycle(name: &str, known_import: (&str, &str)) {
    let mut sources = sources_of(name);
    sources.retain(|source| source.module.len() > 1);
    let mut homes = BTreeMap::new();
    for source in &sources {
        let top = source.module[1].as_str();
        homes.extend(source.types().chain([top]).map(|name| (name, top)));
    }
    let mut imports = BTreeSet::new();
    for source in &sources {
        let from = source.module[1].as_str();
        let tops = source.imports().into_iter().filter_map(|name| homes.get(name.as_str()).copied());
        imports.extend(tops.filter(|to| *to != from).map(|to| (from, to)));
    }
    assert!(imports.contains(&known_import));

    // An import is on a cycle only if another leads to it, and another leads on from it.
    while let Some(&loose) = imports.iter().find(|(from, to)| {
        imports.iter().all(|other| other.1 != *from) || imports.iter().all(|other| other.0 != *to)
    }) {
        imports.remove(&loose);
    }
    assert!(imports.is_empty(), "these imports form cycles: {imports:?}");
}
