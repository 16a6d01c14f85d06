//! A file of ids, to which tasks add their own in turn, under a lock.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;

use super::Job;
use super::actor::{Actor, Handle};
use super::job::{Updating, Way};
use super::launcher::Flags;
use super::night::Scan;
use crate::record::{Op, Outcome};
use crate::rules::Step;

const UPDATERS: usize = 6;
const TRIES: u32 = 4;

/// One updater on any node, or all of a ledger's on one.
pub(super) struct Part {
    path: String,
    is_in_place: bool,
    is_local: bool,
}

/// A scan may have one of these. The first has no rule.
pub(super) fn names(scan_folder: &str) -> [String; 2] {
    let folder = scan_folder.replace("/scan-", "/ledger-");
    ["a/book", "b/book.close"].map(|name| format!("{folder}/{name}"))
}

pub(super) fn parts(scan_folder: &str, rng: &mut Rng) -> Vec<Part> {
    let path = &names(scan_folder)[rng.usize(..2)];
    let (is_in_place, is_local) = (rng.u32(..3) == 0, rng.u32(..3) == 0);
    let part = |_| Part { path: path.clone(), is_in_place, is_local };
    (0..if is_local { 1 } else { UPDATERS }).map(part).collect()
}

impl Part {
    pub(super) fn run(&self, scan: Scan, mut rng: Rng) {
        if !self.is_local {
            let flags = Flags { task: Some(rng.u64(..).to_string()), will_read: None };
            (0..TRIES).any(|tries| {
                let job = self.draw(scan.plan.deaths / 2, &mut rng);
                scan.attempt_as(Step::Update, job, &flags, tries, &mut rng)
            });
        } else if let Some(node) = rng.choice(scan.launcher.usable_nodes()) {
            let start = |_| scan.launcher.start(node, Step::Update, self.draw(0, &mut rng));
            super::Task::successes((0..UPDATERS).map(start).collect());
        }
    }

    fn draw(&self, deaths: u32, rng: &mut Rng) -> Job {
        let way = match self.is_in_place {
            true => Way::InPlace,
            false => [Way::Append, Way::Truncate, Way::Rename][rng.usize(..3)],
        };
        let (dies, linger_ms) = (rng.u32(..100) < deaths, rng.u64(..2) * rng.u64(..200));
        Job::Update(Updating { path: self.path.clone(), way, dies, linger_ms })
    }
}

/// A ledger that is not there yet has no entries.
pub(super) fn read(ledger: &Handle) -> Option<Vec<u64>> {
    read_with(ledger, || match fs::read(&ledger.path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        read => read,
    })
}

fn read_with(ledger: &Handle, read: impl FnOnce() -> io::Result<Vec<u8>>) -> Option<Vec<u64>> {
    let parse = |text: Vec<u8>| {
        String::from_utf8_lossy(&text).lines().map(|line| line.parse().unwrap_or(0)).collect()
    };
    ledger.call(Op::ReadEntries, || read().map(parse), |ids: &Vec<_>| Outcome::Entries(ids.clone()))
}

pub(super) fn update(actor: &Actor, job: &Updating) -> Option<()> {
    actor.make_folder(job.path.rsplit_once('/')?.0)?;
    let ledger = actor.handle(&job.path);
    let mut lock = ledger.plain_call(Op::Lock, || take_lock(&ledger, job.way))?;
    let entries = match job.way {
        Way::InPlace => read_with(&ledger, || {
            let mut text = Vec::new();
            lock.read_to_end(&mut text).map(|_| text)
        }),
        _ => read(&ledger),
    };
    // A careless program takes a ledger that it cannot read for an empty one.
    let old: String = entries.into_iter().flatten().map(|id| format!("{id}\n")).collect();
    let (new, temporary) =
        (format!("{}\n", ledger.id), ledger.path.with_file_name(ledger.id.to_string()));
    let enter = || {
        let (mut file, text) = match job.way {
            Way::InPlace => (lock.try_clone()?, new),
            Way::Append => (File::options().create(true).append(true).open(&ledger.path)?, new),
            Way::Truncate => (File::create(&ledger.path)?, old + &new),
            Way::Rename => (File::create(&temporary)?, old + &new),
        };
        if let Err(error) = file.write_all(text.as_bytes()) {
            // Closing it would commit it.
            std::mem::forget(file);
            return Err(error);
        }
        if job.dies {
            actor.quit(128 + libc::SIGKILL, true);
        }
        match job.way {
            // Closing any of its descriptors would give up the lock.
            Way::InPlace => Ok(Some(file)),
            Way::Rename => nix::unistd::close(file)
                .map_err(io::Error::from)
                .and_then(|()| fs::rename(&temporary, &ledger.path))
                .map(|()| None),
            _ => Ok(nix::unistd::close(file).map(|()| None)?),
        }
    };
    let Some(copy) = ledger.plain_call(Op::Enter, enter) else { actor.quit(1, false) };
    let unlock = || Ok(copy.into_iter().chain([lock]).try_for_each(nix::unistd::close)?);
    ledger.plain_call(Op::Unlock, unlock)?;
    thread::sleep(Duration::from_millis(job.linger_ms));
    Some(())
}

fn take_lock(ledger: &Handle, way: Way) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).create(true).truncate(false);
    if way != Way::InPlace {
        let file = options.open(ledger.path.with_file_name("lock"))?;
        return file.lock().map(|()| file);
    }
    let file = options.open(&ledger.path)?;
    let whole =
        libc::flock { l_type: libc::F_WRLCK as _, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    fcntl(&file, FcntlArg::F_SETLKW(&whole))?;
    Ok(file)
}
