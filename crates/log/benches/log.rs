//! The log's speed on a real disk and on the simulated one.
//!
//! `cargo bench -p rille-log -- [commit] [open] [open-10] [table] [sim]`. Files go under `TMPDIR`.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::{Rng, RngCore, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rille_log::{Disk, FsDisk, Log, RunNo, SimDisk};

const TILE: u64 = 1300;
const POSE: u64 = 60;
const POSES: RunNo = 0;
/// Tiles go to so many runs at a time, and each run ends at `TILES_IN_RUN`.
const LIVE_RUNS: u64 = 18;
const TILES_IN_RUN: u64 = 8000;

fn main() {
    let words: Vec<_> = std::env::args().skip(1).filter(|word| word != "--bench").collect();
    let all = ["commit", "open", "table", "sim"].map(String::from);
    match &words[..] {
        [word, path] if word == "reopen" => reopen(Path::new(path)),
        _ => (if words.is_empty() { &all[..] } else { &words }).iter().for_each(|word| run(word)),
    }
}

fn run(word: &str) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    println!("== {word}");
    match word {
        "commit" => commit(path),
        "open" => fill_and_reopen(path, 1),
        "open-10" => fill_and_reopen(path, 10),
        "table" => table(path),
        "sim" => sim(),
        _ => panic!("there is no benchmark called {word}"),
    }
}

fn open(path: &Path) -> Log {
    Log::open(Arc::new(FsDisk::open(path).unwrap()), None).unwrap()
}

fn timed(work: impl FnOnce()) -> Duration {
    let start = Instant::now();
    work();
    start.elapsed()
}

fn percentiles(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |share: usize| times[(times.len() - 1) * share / 100];
    format!("p50 {:.1?}, p99 {:.1?}, most {:.1?}", at(50), at(99), at(100))
}

/// A number from a file under /proc/self.
fn own(file: &str, field: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    text.split_once(field).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

fn save_pose(log: &mut Log, number: u64) {
    log.insert(POSES, number * POSE, &[number as u8; POSE as usize]);
    log.put(b"position", &number.to_le_bytes());
}

fn commit(path: &Path) {
    let (mut log, mut bare) = (open(path), File::create(path.join("bare")).unwrap());
    let (mut log_times, mut bare_times, mut written) = (Vec::new(), Vec::new(), 0);
    for number in 0..5000 {
        bare_times.push(timed(|| bare.write_all(&[1; 100]).and_then(|()| bare.sync_data()).unwrap()));
        let before = own("io", "write_bytes:");
        log_times.push(timed(|| {
            save_pose(&mut log, number);
            log.commit(number).unwrap();
        }));
        written += own("io", "write_bytes:") - before;
    }
    println!("bare append and fsync: {}", percentiles(bare_times));
    println!("commit of one pose:    {}; {} bytes written each", percentiles(log_times), written / 5000);

    let megabyte = vec![1; 1 << 20];
    let bare =
        timed(|| (0..256).for_each(|_| bare.write_all(&megabyte).and_then(|()| bare.sync_data()).unwrap()));
    let own = timed(|| {
        for number in 0..256 {
            log.insert(1, number << 20, &megabyte);
            log.commit(0).unwrap();
        }
    });
    println!(
        "1 MiB commits: {:.0} MiB/s, bare {:.0} MiB/s",
        256.0 / own.as_secs_f64(),
        256.0 / bare.as_secs_f64()
    );
}

/// Tiles as a radio brings them: runs interleaved, and a third of the tiles much later, as repairs.
struct Tiles {
    random: Pcg64Mcg,
    made: u64,
    missed: Vec<u64>,
}

impl Tiles {
    fn new() -> Self {
        Self { random: Pcg64Mcg::seed_from_u64(0), made: 0, missed: Vec::new() }
    }

    fn place(number: u64) -> (RunNo, u64) {
        let run = 1 + number / (LIVE_RUNS * TILES_IN_RUN) * LIVE_RUNS + number % LIVE_RUNS;
        (run as RunNo, number / LIVE_RUNS % TILES_IN_RUN * TILE)
    }

    fn insert(&mut self, log: &mut Log) {
        while self.missed.len() < 10_000 && self.random.random_bool(0.33) {
            self.missed.push(self.made);
            self.made += 1;
        }
        let number = if self.missed.len() == 10_000 {
            self.missed.swap_remove(self.random.random_range(0..10_000))
        } else {
            self.made += 1;
            self.made - 1
        };
        let ((run, offset), mut bytes) = (Self::place(number), [0; TILE as usize]);
        self.random.fill_bytes(&mut bytes[..64]);
        log.insert(run, offset, &bytes);
    }
}

fn read_anywhere(log: &mut Log, runs: &[RunNo], random: &mut Pcg64Mcg, out: &mut Vec<u8>) {
    loop {
        let (run, offset) =
            (runs[random.random_range(1..runs.len())], random.random_range(0..TILES_IN_RUN * TILE));
        if let Some(end) = log.held(run).get(&offset).map(|held| held.end.min(offset + 1400)) {
            out.clear();
            return log.read(run, offset..end, out).unwrap();
        }
    }
}

fn fill_and_reopen(path: &Path, gigabytes: u64) {
    let (mut log, mut tiles, mut poses) = (open(path), Tiles::new(), 0);
    while log.used() < gigabytes * 1_000_000_000 {
        (0..200).for_each(|_| tiles.insert(&mut log));
        log.commit(0).unwrap();
    }
    // The slowest tail to scan: nearly full, and all of small commits.
    let mut sealed = false;
    while !sealed {
        let files = std::fs::read_dir(path).unwrap().count();
        (0..200).for_each(|_| tiles.insert(&mut log));
        log.commit(0).unwrap();
        sealed = std::fs::read_dir(path).unwrap().count() > files;
    }
    while poses < 72_000 {
        save_pose(&mut log, poses);
        log.commit(poses).unwrap();
        poses += 1;
    }
    drop(log);
    for _ in 0..3 {
        let disk = FsDisk::open(path).unwrap();
        for file in disk.list().unwrap().iter().map(|name| disk.open(name).unwrap()) {
            file.sync().and_then(|()| file.forget_cache()).unwrap();
        }
        drop(disk);
        // A process of its own, so that its memory is the log's alone.
        assert!(
            Command::new(std::env::current_exe().unwrap())
                .arg("reopen")
                .arg(path)
                .status()
                .unwrap()
                .success()
        );
    }
}

fn reopen(path: &Path) {
    let start = Instant::now();
    let mut log = open(path);
    let memory = || format!("{} KiB resident, {} at most", own("status", "VmRSS:"), own("status", "VmHWM:"));
    println!("cold open of {} MB: {:.1?}; {}", log.used() / 1_000_000, start.elapsed(), memory());

    let (runs, mut out) = (log.runs(), Vec::new());
    for cache in ["cold", "warm"] {
        let mut random = Pcg64Mcg::seed_from_u64(1);
        let times = (0..10_000).map(|_| timed(|| read_anywhere(&mut log, &runs, &mut random, &mut out)));
        println!("  1.4 KB from anywhere, {cache}: {}", percentiles(times.collect()));
    }
    let Some(poses) = log.held(POSES).first().cloned() else { return };
    let time = timed(|| {
        for start in poses.clone().step_by(64 << 10) {
            out.clear();
            log.read(POSES, start..poses.end.min(start + (64 << 10)), &mut out).unwrap();
        }
    });
    println!(
        "  replay of single commits: {:.0} a second; {}",
        (poses.end / POSE) as f64 / time.as_secs_f64(),
        memory()
    );
}

fn table(path: &Path) {
    let (mut log, before) = (open(path), own("status", "VmRSS:"));
    let key = |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes().repeat(2);
    let (mut own_thread, mut whole) = (Vec::new(), Vec::new());
    for batch in 0..2000 {
        (0..1000).for_each(|number| {
            log.put(&key((batch * 1000 + number) % 1_000_000), &[(batch / 1000) as u8; 24])
        });
        let start = Instant::now();
        let commit = log.begin_commit(0);
        own_thread.push(start.elapsed());
        log.finish_commit(commit.run()).unwrap();
        whole.push(start.elapsed());
    }
    println!("a million keys of 16 bytes with values of 24: {} KiB", own("status", "VmRSS:") - before);
    println!("begin_commit of 1000: {}; with its run: {}", percentiles(own_thread), percentiles(whole));
    let gets = timed(|| (0..1_000_000).for_each(|number| assert!(log.get(&key(number)).is_some())));
    drop(log);
    println!("get: {:.1?}; open: {:.1?}", gets / 1_000_000, timed(|| drop(open(path))));
}

/// One node's part of a simulated shift.
fn sim() {
    let disk = SimDisk::new(0);
    let (mut log, mut tiles) = (Log::open(Arc::new(disk.clone()), None).unwrap(), Tiles::new());
    let (mut random, mut out, mut reading) = (Pcg64Mcg::seed_from_u64(1), Vec::new(), Duration::ZERO);
    let time = timed(|| {
        for number in 0..250_000 {
            save_pose(&mut log, number);
            (0..3).for_each(|_| tiles.insert(&mut log));
            log.commit(number).unwrap();
            if number % 1000 == 999 {
                let runs = log.runs();
                reading +=
                    timed(|| (0..4000).for_each(|_| read_anywhere(&mut log, &runs, &mut random, &mut out)));
            }
        }
    });
    println!(
        "250,000 commits of {} MB in all: {:.1?}; a million reads: {reading:.1?}",
        log.used() / 1_000_000,
        time - reading
    );
    println!(
        "{} MB to the device; {} KiB resident",
        disk.device_bytes() / 1_000_000,
        own("status", "VmRSS:")
    );
}
