//! The program inside a task: ordinary file calls, each one recorded.

use std::ffi::CStr;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{env, process, thread};

use nix::sys::resource::{Resource, setrlimit};
use nix::sys::signal::{Signal, raise};
use weir_testkit::{PATIENCE, poll};

use super::channel::{self, Channel};
use super::job::{Ending, Input, Job, Orders, Refining, Writing};
use super::{chain, keeping, ledger, outside, signals};
use crate::pattern;
use crate::record::{Destination, Event, Op, Outcome, Recorder, now_ns};

/// The environment variable that holds a task's orders.
pub const JOB_VARIABLE: &str = "WEIR_FAULTS_JOB";

const WATCH_EVERY: Duration = Duration::from_millis(15);
const WHOLE_FILE_CALL_BYTES: usize = 256 << 10;
const HELD_CALL_BYTES: usize = 16 << 10;
/// How long a file that is to be renamed or deleted may take to appear.
const APPEARING: Duration = Duration::from_secs(3);
const SAVING: Duration = Duration::from_millis(500);

/// Carries out the orders in [`JOB_VARIABLE`], and ends the process.
pub fn act() -> ! {
    let orders = env::var(JOB_VARIABLE).expect("orders from the workload's launcher");
    let Orders { task, to, job } = serde_json::from_str(&orders).expect("well-formed orders");
    let mount = env::var_os("WEIR_MOUNT").expect("WEIR_MOUNT, from weir run").into();
    let actor = Actor {
        task,
        handles: 0.into(),
        mount,
        recorder: Recorder::open(&to).expect("open the record"),
    };
    setrlimit(Resource::RLIMIT_CORE, 0, 0).expect("lower a limit");

    let succeeded = match job {
        Job::Write(writing) => actor.write(&writing, wait_for_end_of_input),
        Job::Refine(refining) => actor.refine(&refining, &to),
        Job::Update(updating) => ledger::update(&actor, &updating).is_some(),
        Job::ReadLedgers { paths } => {
            paths.iter().for_each(|path| _ = ledger::read(&actor.handle(path)));
            true
        }
        Job::LookAtChains { folders } => {
            for paths in folders.iter().map(|folder| chain::files(folder)) {
                if actor.look(&paths[0]).is_some() {
                    paths[1..].iter().for_each(|path| _ = actor.look(path));
                }
            }
            true
        }
        Job::WriteInTurn { paths, bytes } => actor.write_in_turn(&paths, bytes),
        Job::Read { paths, call_bytes } => actor.read_together(&paths, call_bytes),
        Job::ReadInTurn { paths, call_bytes } => {
            paths.iter().all(|path| actor.handle(path).read_to_end(call_bytes).is_some())
        }
        Job::Reread { path } => {
            let read = || actor.handle(&path).read_to_end(WHOLE_FILE_CALL_BYTES);
            let first = read();
            wait_for_end_of_input();
            read().and(first).is_some()
        }
        Job::Hold { path } => {
            actor.handle(&path).read_with_pause(HELD_CALL_BYTES, wait_for_end_of_input).is_some()
        }
        Job::Dabble { path, to_end: true } => {
            actor.handle(&path).read_to_end(WHOLE_FILE_CALL_BYTES);
            actor.quit(1, true)
        }
        Job::Dabble { path, to_end: false } => {
            actor.handle(&path).read_with_pause(HELD_CALL_BYTES, || actor.quit(0, true)).is_some()
        }
        Job::Locate { paths } => {
            paths.iter().for_each(|path| actor.locate(path));
            true
        }
        Job::AwaitSaved { path } => {
            poll(SAVING, || outside::saved_copy(&path).exists().then_some(()));
            actor.read_saved(&path, false);
            true
        }
        Job::ReadSaved { paths } => {
            poll(PATIENCE, || outside::all_is_saved().then_some(()));
            paths.iter().for_each(|path| actor.read_saved(path, true));
            true
        }
        Job::Look { paths } => {
            paths.iter().for_each(|path| _ = actor.look(path));
            true
        }
        Job::Sweep { paths } => {
            for path in &paths {
                if actor.look(path).is_some() {
                    actor.move_file(path, None);
                }
            }
            true
        }
        Job::Move { path, to } => actor.move_file(&path, to.as_deref()).is_some(),
        Job::Gather { folders } => folders.iter().filter(|f| !actor.gather(f)).count() == 0,
        Job::AreCommitted { paths } => {
            paths.iter().all(|path| actor.handle(path).state().as_deref() == Some("committed"))
        }
        Job::Watch { paths, for_ms, eager } => {
            actor.watch(&paths, Duration::from_millis(for_ms), eager)
        }
    };
    actor.quit(i32::from(!succeeded), false)
}

pub(super) struct Actor {
    task: u64,
    /// How many it has made.
    handles: AtomicU64,
    mount: PathBuf,
    recorder: Recorder,
}

/// A path, and the id under which calls on it are recorded.
pub(super) struct Handle<'a> {
    pub id: u64,
    pub path: PathBuf,
    recorder: &'a Recorder,
}

impl Handle<'_> {
    pub fn call<T>(
        &self,
        op: Op,
        call: impl FnOnce() -> io::Result<T>,
        describe: impl FnOnce(&T) -> Outcome,
    ) -> Option<T> {
        self.recorder.note(Event::Call { handle: self.id, op });
        let began_ns = now_ns();
        let result = call();
        let outcome = result.as_ref().map_or_else(|error| Outcome::Errno(errno(error)), describe);
        self.recorder.note(Event::Return { handle: self.id, began_ns, outcome });
        result.ok()
    }

    pub fn plain_call<T>(&self, op: Op, call: impl FnOnce() -> io::Result<T>) -> Option<T> {
        self.call(op, call, |_| Outcome::Done)
    }

    fn stat(&self) -> Option<u64> {
        self.call(Op::Stat, || Ok(fs::metadata(&self.path)?.len()), |&size| Outcome::Size(size))
    }

    fn state(&self) -> Option<String> {
        let ask = || {
            let value = xattr::get(&self.path, "user.weir.state")?.unwrap_or_default();
            Ok(String::from_utf8_lossy(&value).into_owned())
        };
        self.call(Op::State, ask, |state| Outcome::State(state.clone()))
    }

    fn read_to_end(&self, call_bytes: usize) -> Option<()> {
        self.read_with_pause(call_bytes, || ())
    }

    /// Calls `pause` after the first bytes.
    fn read_with_pause(&self, call_bytes: usize, pause: impl Fn()) -> Option<()> {
        let mut file = self.channel(self.plain_call(Op::Open, || File::open(&self.path))?, c"r");
        let read = self.read_on(&mut file, call_bytes, pause);
        self.plain_call(Op::Close, || file.close()).and(read)
    }

    /// It is recorded as one read that reaches the end.
    fn read_mapped(&self) -> Option<()> {
        let file = self.plain_call(Op::Open, || File::open(&self.path))?;
        let whole = Op::Read { offset: 0, length: u32::MAX.into() };
        let read = self.call(whole, || channel::copy_mapped(&file), |data| data_at(0, data));
        self.plain_call(Op::Close, || Ok(nix::unistd::close(file)?)).and(read.map(drop))
    }

    fn channel(&self, file: File, mode: &CStr) -> Channel {
        let is_long = keeping::is_stream(&self.path.to_string_lossy());
        if is_long { Channel::any(file, self.id, mode) } else { Channel::plain(file) }
    }

    fn read_on(&self, file: &mut impl Read, call_bytes: usize, pause: impl Fn()) -> Option<()> {
        let (mut buffer, mut offset) = (vec![0; call_bytes], 0);
        loop {
            let (file, buffer) = (&mut *file, buffer.as_mut_slice());
            let data = self.call(
                Op::Read { offset, length: call_bytes as u64 },
                move || file.read(buffer).map(|length| &buffer[..length]),
                |data| data_at(offset, data),
            )?;
            if data.is_empty() {
                return Some(());
            }
            if offset == 0 {
                pause();
            }
            offset += data.len() as u64;
        }
    }
}

impl Actor {
    pub fn handle(&self, path: &str) -> Handle<'_> {
        // Processes that start in the same instant would draw the same random numbers.
        let id = self.task.wrapping_add(self.handles.fetch_add(1, Ordering::Relaxed));
        self.recorder.note(Event::Handle { task: self.task, handle: id, path: path.to_owned() });
        Handle { id, path: self.mount.join(path), recorder: &self.recorder }
    }

    /// Ends the process without closing anything.
    pub fn quit(&self, status: i32, on_purpose: bool) -> ! {
        self.recorder.note(Event::Quit { task: self.task, status, on_purpose });
        if let Ok(signal) = Signal::try_from(status - 128) {
            // Rust's own handler swallows the first SIGSEGV or SIGBUS.
            raise(signal).and(raise(signal)).expect("raise a signal");
        }
        process::exit(status)
    }

    /// A writer that meets an error must not unwind, for closing its files would commit them.
    fn or_quit<T>(&self, result: Option<T>) -> T {
        result.unwrap_or_else(|| self.quit(1, false))
    }

    fn refine(&self, job: &Refining, to: &Destination) -> bool {
        if job.timer {
            signals::start_timer();
        }
        if let Some(after_ms) = job.interrupt_after_ms {
            let (task, recorder) = (self.task, Recorder::open(to).expect("open the record"));
            let note = move || recorder.note(Event::Signal { task, through_run: false });
            signals::interrupt_later(Duration::from_millis(after_ms), note);
        }
        let read = || match &job.input {
            Input::None => {}
            Input::File { path, call_bytes, asks_size } => {
                let ask = || _ = asks_size.then(|| self.handle(path).stat());
                self.handle(path).read_with_pause(*call_bytes, ask);
            }
            Input::Mapped(path) => _ = self.handle(path).read_mapped(),
            Input::Folder(folder) => _ = self.gather(folder),
        };
        if job.output.hold_after_turns.is_none() {
            read();
        }
        self.write(&job.output, read)
            && job
                .rename_to
                .as_deref()
                .is_none_or(|to| self.publish(&job.output.files[0].0, to).is_some())
    }

    /// Renaming a folder that holds one file is recorded as renaming that file.
    fn publish(&self, path: &str, to: &str) -> Option<()> {
        let from = self.handle(path);
        if from.path.file_name() != Path::new(to).file_name() {
            return self.rename(&from, to);
        }
        let to = self.handle(to);
        let (old, new) = (from.path.parent()?, to.path.parent()?);
        from.plain_call(Op::Rename { to: to.id }, || fs::rename(old, new))
    }

    fn write(&self, job: &Writing, hold: impl Fn()) -> bool {
        let mut folders: Vec<_> = job.files.iter().filter_map(|f| f.0.rsplit_once('/')).collect();
        folders.dedup_by_key(|(folder, _)| *folder);
        for (folder, _) in folders {
            self.or_quit(self.make_folder(folder));
        }
        let create = |(path, size): &(String, u64)| {
            let handle = self.handle(path);
            let file = self.or_quit(handle.plain_call(Op::Create, || File::create(&handle.path)));
            let file = handle.channel(file, c"w");
            (handle, Some(file), *size)
        };
        let mut files: Vec<_> = job.files.iter().map(create).collect();

        let largest = job.files.iter().map(|&(_, size)| size).max().unwrap_or(0);
        for turn in 0..=largest.div_ceil(job.call_bytes) {
            if job.hold_after_turns == Some(turn) {
                hold();
            }
            for (to, slot, _) in files.iter_mut().filter(|_| job.reopen_after_turns == Some(turn)) {
                *slot = slot.take().map(|file| {
                    let reopen =
                        || file.close().and_then(|()| File::options().append(true).open(&to.path));
                    to.channel(self.or_quit(to.plain_call(Op::Reopen, reopen)), c"a")
                });
            }
            if job.ending.cut() == Some(turn) {
                break;
            }
            for (handle, file, size) in &mut files {
                self.take_turn(job, handle, file, turn * job.call_bytes, *size);
            }
            thread::sleep(Duration::from_micros(job.pause_us));
        }
        match job.ending {
            Ending::Clean => true,
            Ending::LeaveOpen => self.quit(0, true),
            Ending::Die { status, .. } => self.quit(status, true),
            Ending::Stopped { .. } => {
                self.recorder.note(Event::Signal { task: self.task, through_run: true });
                self.quit(i32::from(!signals::terminate_through_run()), true)
            }
        }
    }

    fn write_in_turn(&self, paths: &[String], length: u64) -> bool {
        if let Some((folder, _)) = paths.first().and_then(|path| path.rsplit_once('/')) {
            self.or_quit(self.make_folder(folder));
        }
        for to in paths.iter().map(|path| self.handle(path)) {
            let mut file = self.or_quit(to.plain_call(Op::Create, || File::create(&to.path)));
            let data = pattern::bytes(to.id, 0, length as usize);
            self.or_quit(to.plain_call(Op::Write { offset: 0, length }, || file.write_all(&data)));
            self.or_quit(to.plain_call(Op::Close, || Ok(nix::unistd::close(file)?)));
        }
        true
    }

    /// Writes a file's next piece, or closes it if there is none.
    fn take_turn(
        &self,
        job: &Writing,
        to: &Handle,
        slot: &mut Option<Channel>,
        offset: u64,
        size: u64,
    ) {
        let length = size.saturating_sub(offset).min(job.call_bytes);
        if let Some(file) = slot.as_mut().filter(|_| length > 0) {
            let data = pattern::bytes(to.id, offset, length as usize);
            // Programs do not expect a short count, so here it is an error.
            let write = || match file.write(&data)? {
                count if count == data.len() => Ok(()),
                _ => Err(io::ErrorKind::WriteZero.into()),
            };
            self.or_quit(to.plain_call(Op::Write { offset, length }, write));
            if job.sync && (offset..offset + length).contains(&(size / 2)) {
                self.or_quit(to.plain_call(Op::Sync, || file.sync()));
            }
        } else if let Some(file) = slot.take_if(|_| job.ending != Ending::LeaveOpen) {
            self.or_quit(to.plain_call(Op::Close, || file.close()));
        }
    }

    fn read_together(&self, paths: &[String], call_bytes: usize) -> bool {
        thread::scope(|scope| {
            let start = |path| {
                let read = move || self.handle(path).read_to_end(call_bytes);
                let thread = thread::Builder::new().stack_size(128 << 10);
                thread.spawn_scoped(scope, read).expect("start a thread")
            };
            let readers: Vec<_> = paths.iter().map(String::as_str).map(start).collect();
            readers.into_iter().all(|reader| matches!(reader.join(), Ok(Some(()))))
        })
    }

    fn gather(&self, folder: &str) -> bool {
        let handle = self.handle(folder);
        let list = || {
            let mut names = Vec::new();
            let listed = fs::read_dir(&handle.path).and_then(|mut entries| {
                entries.try_for_each(|entry| {
                    names.push(entry?.file_name().to_string_lossy().into_owned());
                    Ok(())
                })
            });
            Ok(Outcome::Names { names, errno: listed.err().as_ref().map(errno) })
        };
        let Some(Outcome::Names { names, errno: None }) = handle.call(Op::List, list, Clone::clone)
        else {
            return false;
        };
        names.iter().filter_map(|name| self.look(&format!("{folder}/{name}"))).count()
            == names.len()
    }

    fn look(&self, path: &str) -> Option<u64> {
        let size = self.handle(path).stat();
        self.handle(path).read_to_end(WHOLE_FILE_CALL_BYTES).and(size)
    }

    fn locate(&self, path: &str) {
        let ask = || Ok(Outcome::Holders(outside::holders(path)));
        self.handle(path).call(Op::Locate, ask, Clone::clone);
    }

    fn read_saved(&self, path: &str, settled: bool) {
        let read = || fs::read(outside::saved_copy(path));
        self.handle(path).call(Op::ReadSaved { settled }, read, |data| data_at(0, data));
    }

    fn move_file(&self, path: &str, to: Option<&str>) -> Option<()> {
        let from = self.handle(path);
        poll(APPEARING, || from.path.exists().then_some(()))?;
        match to {
            Some(to) => self.rename(&from, to),
            None => from.plain_call(Op::Delete, || fs::remove_file(&from.path)),
        }
    }

    fn rename(&self, from: &Handle, to: &str) -> Option<()> {
        self.make_folder(to.rsplit_once('/')?.0)?;
        let to = self.handle(to);
        from.plain_call(Op::Rename { to: to.id }, || fs::rename(&from.path, &to.path))
    }

    pub fn make_folder(&self, path: &str) -> Option<()> {
        let folder = self.handle(path);
        folder.plain_call(Op::MakeFolder, || fs::create_dir_all(&folder.path))
    }

    /// Errors are part of what a watcher is there to see, so it always succeeds.
    fn watch(&self, paths: &[String], duration: Duration, eager: bool) -> bool {
        let start = Instant::now();
        let handles: Vec<_> = paths.iter().map(|path| self.handle(path)).collect();
        while start.elapsed() < duration {
            for handle in &handles {
                handle.stat();
                handle.state();
            }
            let chosen = fastrand::usize(..paths.len());
            if handles[chosen].state().is_some_and(|state| state != "growing" || eager) {
                self.handle(&paths[chosen]).read_to_end(WHOLE_FILE_CALL_BYTES);
            }
            thread::sleep(WATCH_EVERY);
        }
        true
    }
}

fn data_at(offset: u64, data: &[u8]) -> Outcome {
    Outcome::Data { length: data.len() as u64, content: pattern::identify(offset, data) }
}

fn wait_for_end_of_input() {
    let _ = io::copy(&mut io::stdin(), &mut io::sink());
}

fn errno(error: &io::Error) -> i32 {
    error.raw_os_error().unwrap_or(0)
}
