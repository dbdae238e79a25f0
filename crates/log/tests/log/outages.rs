//! Calls that fail for a while, from any call on, never make an intact log look damaged or restored.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rille_log::{Disk, DiskFile, FileTimes, FsDisk, Log, SimDisk, Witness};

use crate::crashes::work;
use crate::model::{Model, SMALL_BUDGET, open, random};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Call {
    Write,
    Sync,
    Resize,
    Name,
    Open,
    Times,
}

use Call::*;

const FAILING: [&[Call]; 8] = [
    &[Write],
    &[Sync],
    &[Name],
    &[Open],
    &[Times],
    &[Write, Sync],
    &[Sync, Resize],
    &[Write, Sync, Resize, Name, Open, Times],
];

#[derive(Debug)]
struct Outage {
    failing: &'static [Call],
    error: ErrorKind,
    /// Counted among the calls of those kinds.
    span: Range<u64>,
    calls: AtomicU64,
}

impl Outage {
    fn new(failing: &'static [Call], first: u64, length: u64) -> Arc<Self> {
        let error =
            if (first + length).is_multiple_of(3) { ErrorKind::StorageFull } else { ErrorKind::Other };
        Arc::new(Self { failing, error, span: first..first + length, calls: AtomicU64::new(0) })
    }

    fn has_begun(&self) -> bool {
        self.calls.load(Ordering::Relaxed) > self.span.start
    }
}

/// A disk or a file.
struct Flaky<T: ?Sized>(Arc<T>, Arc<Outage>);

impl<T: ?Sized> Flaky<T> {
    fn call(&self, call: Call) -> io::Result<&T> {
        let Outage { failing, error, span, calls } = &*self.1;
        let fails = failing.contains(&call) && span.contains(&calls.fetch_add(1, Ordering::Relaxed));
        if fails { Err((*error).into()) } else { Ok(&self.0) }
    }
}

impl Disk for Flaky<dyn Disk> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.call(Open)?.list()
    }
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        // The model's reads must work. Those that fail are the subject of `read_errors`.
        let disk = if name.starts_with('0') { &*self.0 } else { self.call(Open)? };
        Ok(Arc::new(Flaky(disk.open(name)?, self.1.clone())))
    }
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(Flaky(self.call(Name)?.create(name)?, self.1.clone())))
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.call(Name)?.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.call(Name)?.remove(name)
    }
    fn sync_names(&self) -> io::Result<()> {
        self.call(Sync)?.sync_names()
    }
    fn times(&self, name: &str) -> io::Result<FileTimes> {
        self.call(Times)?.times(name)
    }
    fn times_above(&self) -> io::Result<Vec<FileTimes>> {
        self.call(Times).map(|_| Vec::new())
    }
    fn set_modified(&self, name: &str, time: Duration) -> io::Result<()> {
        self.call(Times)?.set_modified(name, time)
    }
    fn sync_times(&self, name: &str) -> io::Result<()> {
        self.call(Sync)?.sync_times(name)
    }
    fn free_space(&self) -> io::Result<u64> {
        self.call(Times)?.free_space()
    }
    fn free_files(&self) -> io::Result<u64> {
        self.call(Times)?.free_files()
    }
    fn random(&self) -> u64 {
        self.0.random()
    }
    fn pause(&self, _: Duration) {}
}

impl DiskFile for Flaky<dyn DiskFile> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }
    fn read_at(&self, position: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(position, buffer)
    }
    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        self.call(Write)?.write_at(position, bytes)
    }
    fn truncate(&self, size: u64) -> io::Result<()> {
        self.call(Resize)?.truncate(size)
    }
    fn allocate(&self, size: u64) -> io::Result<()> {
        self.call(Resize)?.allocate(size)
    }
    fn set_aside(&self, range: Range<u64>) -> io::Result<()> {
        self.0.set_aside(range)
    }
    fn capacity(&self) -> io::Result<u64> {
        self.0.capacity()
    }
    fn sync(&self) -> io::Result<()> {
        self.call(Sync)?.sync()
    }
    fn forget_cache(&self) -> io::Result<()> {
        self.0.forget_cache()
    }
}

#[test]
fn an_outage_passes_for_no_damage() {
    let base = SimDisk::new(0);
    let (start, _) = work(&mut open(&base, SMALL_BUDGET), Model::new(), 100, &mut random(0));
    for (failing, length) in FAILING.into_iter().flat_map(|failing| [2, 3, 9].map(|length| (failing, length)))
    {
        for first in 0.. {
            let (disk, outage) = (base.snapshot(), Outage::new(failing, first, length));
            let flaky = Arc::new(Flaky::<dyn Disk>(Arc::new(disk.clone()), outage.clone()));
            let (committed, attempted) = match Log::open(flaky.clone(), SMALL_BUDGET) {
                Ok(mut log) => work(&mut log, start.clone(), 25, &mut random(1)),
                Err(_) => (start.clone(), None),
            };
            if !outage.has_begun() {
                break;
            }
            // The node tries to open its log while the outage lasts.
            for _ in 0..first % 3 {
                assert!(
                    !Log::open(flaky.clone(), SMALL_BUDGET).is_ok_and(|log| log.opened_damaged()),
                    "{outage:?}"
                );
            }
            if first % 2 == 0 {
                disk.crash(first);
            }
            let mut log = open(&disk, SMALL_BUDGET);
            let shown = Model::of(&mut log);
            assert!(shown == committed || Some(shown) == attempted, "{outage:?}");
            assert!(!log.opened_damaged() && log.take_damaged().is_empty(), "{outage:?}");
        }
    }
}

/// A start as a node makes it, with one commit. The table has the place of its witness among `witnesses`.
fn boot(disk: Arc<dyn Disk>, witnesses: &mut Vec<Option<Witness>>, outage: &Outage) -> Option<()> {
    let mut log = Log::open(disk, SMALL_BUDGET).ok()?;
    let noted = log.get(b"witness").and_then(|place| witnesses[usize::from(place[0])].as_ref());
    if let Some(noted) = noted {
        assert!(log.has_witness(noted).ok()? && !log.opened_damaged(), "{outage:?}");
    }
    let witness = log.renew_witness(witnesses.len() as u64, noted).ok();
    witness.iter().for_each(|_| log.put(b"witness", &[witnesses.len() as u8]));
    witnesses.push(witness);
    log.commit(0).ok()
}

#[test]
fn an_outage_passes_for_no_restore() {
    for (failing, length) in [(&[Times][..], 1), (&[Times, Name], 2), (&[Write], 4)] {
        for first in 0.. {
            let (home, outage) = (tempfile::tempdir().unwrap(), Outage::new(failing, first, length));
            let disk: Arc<dyn Disk> = Arc::new(FsDisk::open(home.path().join("log")).unwrap());
            let witnesses = &mut Vec::new();
            boot(disk.clone(), witnesses, &outage).unwrap();
            boot(Arc::new(Flaky(disk.clone(), outage.clone())), witnesses, &outage);
            boot(disk, witnesses, &outage).unwrap();
            if !outage.has_begun() {
                break;
            }
        }
    }
}

#[test]
fn writes_that_break_off_at_any_byte_pass_for_no_damage() {
    for seed in 0..200 {
        let disk = SimDisk::new(seed);
        let mut log = open(&disk, SMALL_BUDGET);
        work(&mut log, Model::new(), 20, &mut random(seed));
        let start = Model::of(&mut log);
        disk.set_failing_writes(true);
        work(&mut log, start, 25, &mut random(1));
        drop(log);
        for _ in 0..seed % 8 {
            if let Ok(mut log) = Log::open(Arc::new(disk.clone()), SMALL_BUDGET) {
                assert!(!log.opened_damaged(), "seed {seed}");
                let shown = Model::of(&mut log);
                work(&mut log, shown, 25, &mut random(1));
            }
        }
        disk.set_failing_writes(false);
        assert!(!open(&disk, SMALL_BUDGET).opened_damaged(), "seed {seed}");
    }
}
