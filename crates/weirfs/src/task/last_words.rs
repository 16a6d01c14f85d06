//! The end of a task's standard error, which the catalog keeps if the task fails.
//!
//! The tasks of a worker share its standard error, so each one's goes through a pipe of its own. Any other
//! task's is left as it is, and is read back if it is a file.

use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read};
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};
use std::thread::JoinHandle;

use nix::sys::signal::{SigSet, SigmaskHow};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, fstat, fstatfs};
use rustix::io::Errno;
use rustix::stdio::{stderr, stdout};
use weir_core::{MOST_LAST_WORDS, Name};

use super::Ending;
use super::spawn::Streams;

/// The status with which a program reports one.
const WRITE_ERROR: i32 = 1;

pub enum LastWords {
    Unknown,
    /// It is a file, which had this length before the task.
    InFile(u64),
    /// The thread ends when the other pipe is closed.
    Relayed(JoinHandle<Relay>, PipeWriter),
}

pub struct Relay {
    pipe: PipeReader,
    is_open: bool,
    tail: Vec<u8>,
    /// Whether the task's standard output comes this way too, which may be its result.
    has_output: bool,
    refusal: Option<Errno>,
}

impl LastWords {
    /// Comes before the command is started, with the streams that this gives.
    pub fn attach(has_worker: bool) -> (Self, Streams) {
        // In a mount, it matters which process reads or writes it.
        let is_outside = fstatfs(stderr()).is_ok_and(|it| it.f_type != libc::FUSE_SUPER_MAGIC);
        let mut streams = Streams::default();
        let own = match is_outside.then(|| fstat(stderr())) {
            Some(Ok(_)) if has_worker => Self::relay(&mut streams).unwrap_or(Self::Unknown),
            Some(Ok(it)) if FileType::from_raw_mode(it.st_mode).is_file() => {
                Self::InFile(it.st_size as u64)
            }
            _ => Self::Unknown,
        };
        (own, streams)
    }

    fn relay(streams: &mut Streams) -> io::Result<Self> {
        let ((pipe, errors), (stopped, stop)) = (io::pipe()?, io::pipe()?);
        let file = |stream| fstat(stream).map(|it| (it.st_dev, it.st_ino));
        // Lines that go to one place keep their order.
        let output = (file(stdout()) == file(stderr())).then(|| errors.try_clone()).transpose()?;
        let has_output = output.is_some();
        let relay = Relay { pipe, is_open: true, tail: Vec::new(), has_output, refusal: None };
        // The task's signals are for the first thread.
        let mask = SigSet::all().thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
        let thread = std::thread::Builder::new().spawn(move || relay.run(&stopped));
        mask.thread_set_mask()?;
        let thread = thread?;
        *streams = Streams { output, errors: Some(errors) };
        Ok(Self::Relayed(thread, stop))
    }

    /// Comes once the command has ended. All that it wrote has then been passed on.
    /// If its output could not be, its success becomes a failure, since the pipe has hidden that error from it.
    pub fn finish(self, ending: &mut Ending) -> Option<Name> {
        let has_failed = *ending != Ending::Exited(0);
        let tail = match self {
            Self::InFile(start) if has_failed => read_back(start).unwrap_or_default(),
            Self::Unknown | Self::InFile(_) => Vec::new(),
            Self::Relayed(thread, stop) => {
                drop(stop);
                let mut relay = thread.join().ok()?;
                if let Some(error) = relay.refusal.filter(|_| relay.has_output && !has_failed) {
                    *ending = Ending::Exited(WRITE_ERROR);
                    relay.keep(format!("\nweir: cannot write its output: {error}").as_bytes());
                }
                relay.hand_over()
            }
        };
        Some(whole_lines(&tail)).filter(|it| !it.is_empty()).map(Name::from)
    }
}

impl Relay {
    fn run(mut self, stopped: &PipeReader) -> Self {
        while self.is_open {
            let mut watched = [&self.pipe, stopped].map(|it| PollFd::new(it, PollFlags::IN));
            _ = poll(&mut watched, None);
            let [has_news, is_stopped] = watched.map(|it| !it.revents().is_empty());
            if is_stopped {
                // A daemon may write for ever, so only what is there now is taken.
                let left = rustix::io::ioctl_fionread(&self.pipe).unwrap_or(0);
                (left > 0).then(|| self.pass_on(left as usize));
                break;
            }
            has_news.then(|| self.pass_on(1 << 16));
        }
        self
    }

    fn pass_on(&mut self, most_bytes: usize) {
        let mut piece = vec![0; most_bytes];
        let bytes = self.pipe.read(&mut piece).unwrap_or(0);
        self.is_open = bytes > 0;
        // The command goes on, though nobody reads this.
        self.refusal = self.refusal.or(write_out(&piece[..bytes]).err());
        self.keep(&piece[..bytes]);
    }

    fn keep(&mut self, words: &[u8]) {
        self.tail.extend(words);
        self.tail.drain(..self.tail.len().saturating_sub(MOST_LAST_WORDS + 1));
    }

    /// A process that outlives the task must not die of writing there.
    fn hand_over(self) -> Vec<u8> {
        let mut watched = [PollFd::new(&self.pipe, PollFlags::IN)];
        _ = poll(&mut watched, Some(&Default::default()));
        if watched[0].revents() != PollFlags::HUP {
            let mut cat = Command::new("cat");
            cat.env_remove("LD_PRELOAD").current_dir("/").stderr(Stdio::null());
            drop(cat.stdin(self.pipe).stdout(io::stderr()).spawn());
        }
        self.tail
    }
}

/// Waits for room, though another process has made the stream non-blocking.
fn write_out(mut bytes: &[u8]) -> Result<(), Errno> {
    while !bytes.is_empty() {
        match rustix::io::write(stderr(), bytes) {
            Ok(written) => bytes = &bytes[written..],
            Err(Errno::AGAIN) => _ = poll(&mut [PollFd::new(&stderr(), PollFlags::OUT)], None),
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

fn read_back(start: u64) -> io::Result<Vec<u8>> {
    let file = File::open("/proc/self/fd/2")?;
    let length = file.metadata()?.len();
    let mut tail = vec![0; length.saturating_sub(start).min(MOST_LAST_WORDS as u64 + 1) as usize];
    let offset = length - tail.len() as u64;
    file.read_exact_at(&mut tail, offset).map(|()| tail)
}

/// What fits of `tail`, from the start of a line if there is one.
fn whole_lines(tail: &[u8]) -> &[u8] {
    if tail.len() <= MOST_LAST_WORDS {
        return tail.trim_ascii_end();
    }
    let tail = tail.trim_ascii_end();
    let cut = tail.iter().position(|&byte| byte == b'\n').unwrap_or(0);
    tail.get(cut + 1..).unwrap_or_default()
}
