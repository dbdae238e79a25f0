//! What tells a directory from its copies on the same machine, also where containers give them all one path.

use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use rille_claims::Fingerprint;
use rustix::fs::{fstatvfs, major, minor};

use super::text;

/// The marks of a directory, each with its source.
pub fn marks(directory: &Path) -> io::Result<Vec<(u8, Vec<u8>)>> {
    let directory = directory.canonicalize()?;
    let handle = File::open(&directory)?;
    marks_in(&directory, &handle, Mount::of(&handle))
}

fn marks_in(directory: &Path, handle: &File, mount: Option<Mount>) -> io::Result<Vec<(u8, Vec<u8>)>> {
    let found = handle.metadata()?;
    // A directory that is renamed or mounted elsewhere keeps its inode.
    let inode = format!("{} {} {}", found.dev(), found.ino(), birth(&found));
    let mut marks = vec![(Fingerprint::DIRECTORY, inode.into_bytes())];
    // A backup that is put back keeps its path. That is no evidence without its mount, since all containers may use one path.
    let Some(mount) = mount else { return Ok(marks) };
    let Ok(below) = directory.strip_prefix(&mount.point) else { return Ok(marks) };
    let path =
        [directory.as_os_str().as_bytes(), b"\0", mount.root.join(below).as_os_str().as_bytes()].concat();
    marks.push((Fingerprint::DIRECTORY, path));
    if let Some(upper) = mount.upper {
        // An overlay has another device number at each start of its container, but keeps its upper directory.
        marks.push((Fingerprint::FILE_SYSTEM, upper));
        if mount.root == Path::new("/") {
            marks.push((Fingerprint::OVERLAY, birth(&fs::metadata(&mount.point)?).to_le_bytes().into()));
        }
    } else {
        // The upper half comes from a UUID. Some file systems have only the lower, which is then their device's number.
        let id = fstatvfs(handle)?.f_fsid >> 32;
        marks.push((Fingerprint::FILE_SYSTEM, id.to_le_bytes().into()));
        marks.push((Fingerprint::DEVICE, device_name(found.dev(), &mount.source).into_bytes()));
    }
    Ok(marks)
}

/// In nanoseconds, or 0 if the file system keeps none.
fn birth(found: &Metadata) -> u128 {
    found.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok()).unwrap_or_default().as_nanos()
}

/// Loop and mapper devices get a number each time that they are attached, and keep only their names. Btrfs makes a number up at
/// each mount, so the mount's `source` names its device.
fn device_name(device: u64, source: &str) -> String {
    let (list, name) = match source.strip_prefix("/dev/").filter(|name| major(device) == 0 && *name != "fuse")
    {
        Some(name) => ("/sys/class/block", name.to_owned()),
        None => ("/sys/dev/block", format!("{}:{}", major(device), minor(device))),
    };
    let folder = Path::new(list).join(&name);
    ["loop/backing_file", "dm/name"].into_iter().find_map(|file| text(&folder.join(file))).unwrap_or(name)
}

/// A line of `mountinfo`. It is parsed here because the `procfs` crate takes only UTF-8, and leaves escapes in.
#[derive(Debug, PartialEq)]
struct Mount {
    /// What is mounted, as a path in its file system.
    root: PathBuf,
    point: PathBuf,
    source: String,
    /// The upper directory of an overlay.
    upper: Option<Vec<u8>>,
}

impl Mount {
    fn of(handle: &File) -> Option<Self> {
        let facts = text(Path::new(&format!("/proc/self/fdinfo/{}", handle.as_raw_fd())))?;
        let id = facts.lines().find_map(|line| line.strip_prefix("mnt_id:"))?;
        Self::find(&fs::read("/proc/self/mountinfo").ok()?, id.trim())
    }

    fn find(table: &[u8], id: &str) -> Option<Self> {
        let mut lines = table.split(|byte| *byte == b'\n');
        let line = lines.find_map(|line| line.strip_prefix(id.as_bytes())?.strip_prefix(b" "))?;
        let fields: Vec<_> = line.split(|byte| *byte == b' ').collect();
        let [_parent, _device, root, point, .., source, options] = fields[..] else { return None };
        let upper = options.split(|byte| *byte == b',').find_map(|option| option.strip_prefix(b"upperdir="));
        Some(Self {
            root: unescape(root)?,
            point: unescape(point)?,
            source: source.escape_ascii().to_string(),
            upper: upper.map(Vec::from),
        })
    }
}

/// The kernel writes white space and backslashes as a backslash and three octal digits.
fn unescape(field: &[u8]) -> Option<PathBuf> {
    let mut pieces = field.split(|byte| *byte == b'\\');
    let mut path = pieces.next()?.to_vec();
    for piece in pieces {
        let (digits, rest) = piece.split_at_checked(3)?;
        path.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        path.extend(rest);
    }
    Some(OsStr::from_bytes(&path).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_is_found_whatever_bytes_the_names_have() {
        let table = b"4 1 0:9 / /CL\xc9 rw - vfat stick rw\n\
            41 1 8:1 /a\\134b /rover\\040data rw shared:1 - ext4 /dev/sda1 rw\n\
            5 1 0:30 / / rw - overlay overlay rw,lowerdir=/l,upperdir=/u,workdir=/w\n";
        let mount = |root: &str, point: &str, source: &str, upper| {
            Some(Mount { root: root.into(), point: point.into(), source: source.into(), upper })
        };
        assert_eq!(Mount::find(table, "41"), mount("/a\\b", "/rover data", "/dev/sda1", None));
        assert_eq!(Mount::find(table, "5"), mount("/", "/", "overlay", Some(b"/u".into())));
        assert_eq!(Mount::find(table, "1"), None);
    }

    #[test]
    fn two_directories_at_one_path_are_the_same_only_in_one_known_mount() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let differ = |uppers: [Option<&str>; 2]| {
            let [first, second] = [0, 1].map(|index| {
                let mount = uppers[index].map(|upper| Mount {
                    root: "/".into(),
                    point: "/".into(),
                    source: "overlay".into(),
                    upper: Some(upper.into()),
                });
                let marks = marks_in(Path::new("/data/log"), &File::open(&folders[index]).unwrap(), mount);
                let mut fingerprint = Fingerprint::default();
                marks
                    .unwrap()
                    .iter()
                    .for_each(|(source, mark)| fingerprint.insert(*source, crc32fast::hash(mark)));
                fingerprint
            });
            !first.differences(&second).is_empty()
        };
        assert!(differ([None, None]) && differ([Some("/a"), None]) && differ([Some("/a"), Some("/b")]));
        assert!(!differ([Some("/a"), Some("/a")]));
    }
}
