//! Puts the program's code on huge pages.
//!
//! A node wakes a hundred times a second, and each time runs a little code from each of some hundred pages. The processor has
//! forgotten by then where those lie. A dozen huge pages hold them all, and every process of the program shares them.

#![allow(unsafe_code)]

use procfs::process::Process;

/// Linux has this advice since version 6.1, and `libc` names it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;

/// Returns at once, since the kernel may have to read the program first. The program must be linked with an alignment of 2 MiB.
///
/// Nothing rests on it. A kernel or a file system that has no huge pages for files leaves the code as it is.
pub fn map_code_on_huge_pages() {
    let _ = std::thread::Builder::new().name("huge-pages".into()).spawn(collapse_code);
}

fn collapse_code() -> Option<()> {
    let here = collapse_code as *const () as u64;
    let mut maps =
        Process::myself().and_then(|process| process.maps()).ok()?.into_iter().map(|map| map.address);
    let (start, end) = maps.find(|(start, end)| (*start..*end).contains(&here))?;
    // SAFETY: the range is mapped for as long as the process lives, and this advice changes none of its contents.
    let outcome = unsafe { libc::madvise(start as *mut _, (end - start) as usize, MADV_COLLAPSE) };
    (outcome == 0).then_some(())
}
