//! Tells `chown -R` and its like from a restore, for a node that was stopped cleanly.
//!
//! Both give files new change times. So a node that stops lists all else about its log's files, and about the directories
//! up to the one above its own: inode, birth time, size and modification time. A copy has other births or older
//! contents, and moving a directory writes to the one above. If the next start finds the list true, nothing was put back.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;

use rille_log::{FileTimes, HarmlessChange};
use rille_types::NodeDir;

/// The node's directory, as seen from `log/`.
const NODE_DIR: &str = "..";

/// What has happened to a directory since its node stopped.
#[derive(Default)]
pub struct Rest {
    pub harmless: Vec<HarmlessChange>,
    /// Whether the list is true of the log and of the two directories above it.
    pub is_as_listed: bool,
    /// Whether a directory above has been handled and its parent written to, as by a move and then `chmod`.
    pub has_moved: bool,
}

impl Rest {
    /// Lists the files of a node that has stopped. It fails where they have no birth times.
    pub fn begin(dir: &NodeDir) -> io::Result<()> {
        // Made first, because that changes the directory. A list that a power cut tears is not true.
        let mut list = File::create(dir.stopped_file())?;
        let lines = survey(dir)?.into_iter().map(|(_, facts, changed)| format!("{changed} {facts}\n"));
        let above = FileTimes::above(dir.path())?
            .into_iter()
            .map(|times| format!("{}:{} ", times.modified, times.changed));
        list.write_all(above.chain(["\n".into()]).chain(lines).collect::<String>().as_bytes())
    }

    /// Looks at a directory before anything is written to it.
    pub fn end(dir: &NodeDir) -> Self {
        let (Ok(list), Ok(found)) = (fs::read_to_string(dir.stopped_file()), survey(dir)) else {
            return Self::default();
        };
        let (above, list) = list.split_once('\n').unwrap_or_default();
        if !list.ends_with('\n') || found.len() != list.lines().count() {
            return Self::default();
        }
        let change = |((file, facts, to), line): ((String, String, u64), &str)| {
            let (from, _) = line.split_once(' ').filter(|(_, listed)| *listed == facts)?;
            Some(HarmlessChange { file, from: from.parse().ok()?, to })
        };
        let changes: Vec<_> = found.into_iter().zip(list.lines()).map(change).collect();
        let Ok(suspects) = suspects(dir, above) else { return Self::default() };
        // The last two are outside the log. If the log differs, the list may be from before its last boot.
        let has_moved =
            suspects.contains(&Handled::Since) && changes.iter().rev().skip(2).all(Option::is_some);
        let harmless: Option<Vec<_>> = changes.into_iter().collect();
        let is_as_listed = harmless.is_some();
        // Without a parent to show a move, only a change that went down into the log is known to be none.
        let is_changed =
            |changes: &[HarmlessChange], name| changes.iter().any(|it| it.file == name && it.from != it.to);
        let may_have_moved =
            |changes: &[_]| is_volume(dir) && is_changed(changes, NODE_DIR) && !is_changed(changes, ".");
        Self {
            harmless: harmless
                .filter(|changes| suspects.is_empty() && !may_have_moved(changes))
                .unwrap_or_default(),
            is_as_listed,
            has_moved,
        }
    }

    /// Whether the node's directory is known to be where it was.
    pub fn has_stayed(&self) -> bool {
        self.harmless.iter().any(|change| change.file == NODE_DIR)
    }
}

/// When a directory was last moved, or given a mode, an owner or times.
#[derive(PartialEq)]
enum Handled {
    /// Before the stop, for all that the list says.
    Before,
    Since,
}

/// The directories above that were handled, and whose parent has been written to since the times were `listed`.
fn suspects(dir: &NodeDir, listed: &str) -> io::Result<Vec<Handled>> {
    let listed = listed.split(' ').map(|times| times.split_once(':').unwrap_or((times, "")));
    let above: Vec<_> = FileTimes::above(dir.path())?.into_iter().zip(listed).collect();
    let suspect = |pair: &[(FileTimes, (&str, &str))]| {
        let ((directory, (_, changed)), (parent, (modified, _))) = (pair[0], pair[1]);
        let is_new = changed.parse().is_ok_and(|changed: u64| changed != directory.changed);
        (!directory.are_from_a_write() && parent.modified.to_string() != modified).then_some(if is_new {
            Handled::Since
        } else {
            Handled::Before
        })
    };
    Ok(above.windows(2).filter_map(suspect).collect())
}

/// Whether the node's directory is mounted in a parent that it does not lie in, and that is new in each container.
fn is_volume(dir: &NodeDir) -> bool {
    FileTimes::above(dir.path()).is_ok_and(|above| above.is_empty())
}

/// For each file and directory: its name, all that a harmless change leaves alone, and its change time.
fn survey(dir: &NodeDir) -> io::Result<Vec<(String, String, u64)>> {
    let names = fs::read_dir(dir.log())?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut names = names.collect::<io::Result<Vec<_>>>()?;
    names.sort_unstable();
    let home = dir.path().canonicalize()?;
    let parent = if is_volume(dir) { home.clone() } else { home.join("..") };
    let directories = [(".", dir.log()), (NODE_DIR, home), ("../..", parent)];
    let files = names.iter().map(|name| (name.as_str(), dir.log().join(name)));
    let look = |(name, path): (&str, std::path::PathBuf)| {
        let (found, FileTimes { modified, changed, .. }) = (fs::metadata(&path)?, FileTimes::of(&path)?);
        let facts = format!("{name:?} {} {:?} {} {modified}", found.ino(), found.created()?, found.size());
        Ok((name.to_owned(), facts, changed))
    };
    files.chain(directories).map(look).collect()
}
