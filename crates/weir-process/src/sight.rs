//! Looking at a waiting thread's system call and memory.
//!
//! Under Yama's `ptrace_scope = 1` only a process's ancestors may. The server is not one, but
//! `weir run` is, so there it looks on the server's behalf.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::pin::pin;
use std::sync::LazyLock;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use dashmap::DashMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};

/// The most that one look returns.
pub const MOST_BYTES: usize = 64 << 10;
const ANCESTORS_SEARCHED: usize = 256;
const LOOKS_QUEUED: usize = 64;
/// Another of the caller's threads may hold the lock on its memory while it waits for this mount.
const LOOK_LIMIT: Duration = Duration::from_secs(2);
/// That limit is counted in parts, so that a pause of this process uses up only one.
const PARTS: u32 = 20;

type Queue = mpsc::Sender<(Look, oneshot::Sender<Vec<u8>>)>;

/// The `weir run`s that look for this server, by their process ids.
static ANCESTORS: LazyLock<DashMap<u32, Queue>> = LazyLock::new(DashMap::new);

#[derive(Clone, Copy)]
pub(super) struct Look {
    tid: u32,
    /// `None` for the line that describes its system call.
    address: Option<u64>,
    len: u32,
}

impl Look {
    /// Empty if the thread is gone or hidden.
    fn make(self) -> Vec<u8> {
        let Self { tid, address, len } = self;
        let file = if address.is_some() { "mem" } else { "syscall" };
        let mut bytes = vec![0; MOST_BYTES.min(len as usize)];
        let got = File::open(format!("/proc/{tid}/task/{tid}/{file}"))
            .and_then(|file| file.read_at(&mut bytes, address.unwrap_or(0)));
        bytes.truncate(got.unwrap_or(0));
        bytes
    }

    fn to_bytes(self) -> [u8; 16] {
        let address = u128::from(self.address.unwrap_or(u64::MAX));
        (address << 64 | u128::from(self.tid) << 32 | u128::from(self.len)).to_le_bytes()
    }

    fn from_bytes(bytes: [u8; 16]) -> Self {
        let bits = u128::from_le_bytes(bytes);
        let address = Some((bits >> 64) as u64).filter(|&address| address != u64::MAX);
        Self { tid: (bits >> 32) as u32, address, len: bits as u32 }
    }

    /// It waits for an ancestor that is paused or starved, unless the thread is killed. To give up would
    /// have the thread taken for one that cannot be seen.
    async fn ask(self, ancestor: Queue) -> Option<Vec<u8>> {
        let (tell, told) = oneshot::channel();
        let asked = async {
            ancestor.send((self, tell)).await.ok()?;
            told.await.ok()
        };
        let mut asked = pin!(asked);
        loop {
            if let Ok(seen) = tokio::time::timeout(LOOK_LIMIT, &mut asked).await {
                return seen;
            }
            let pending = super::status(self.tid).map_or(0, |status| status.sigpnd);
            if pending & 1 << (libc::SIGKILL - 1) != 0 || !super::exists(self.tid) {
                return None;
            }
        }
    }
}

/// A thread that makes an ancestor's looks at memory, so that one which blocks holds up no later look.
struct Looker(std::sync::mpsc::Sender<Look>, std::sync::mpsc::Receiver<Vec<u8>>);

impl Looker {
    fn start() -> io::Result<Self> {
        let ((ask, asked), (tell, told)) = (std::sync::mpsc::channel(), std::sync::mpsc::channel());
        let serve = move || asked.iter().try_for_each(|look: Look| tell.send(look.make()));
        std::thread::Builder::new().spawn(serve).map(|_| Self(ask, told))
    }

    /// `None` if the look has blocked.
    fn make(&self, look: Look) -> Option<Vec<u8>> {
        self.0.send(look).ok()?;
        (0..PARTS).find_map(|_| self.1.recv_timeout(LOOK_LIMIT / PARTS).ok())
    }
}

/// The thread's `/proc/<tid>/syscall`.
pub async fn call(tid: u32) -> Option<String> {
    let look = Look { tid, address: None, len: 256 };
    let line = match ancestor_of(tid) {
        Some(ancestor) => look.ask(ancestor).await?,
        None => look.make(),
    };
    String::from_utf8(line).ok().filter(|line| !line.is_empty())
}

/// Up to `len` bytes of the thread's memory.
pub async fn memory(tid: u32, address: u64, len: usize) -> Option<Vec<u8>> {
    let look = Look { tid, address: Some(address), len: len.min(MOST_BYTES) as u32 };
    let bytes = match ancestor_of(tid) {
        Some(ancestor) => look.ask(ancestor).await,
        None => aside(move || Some(look.make())).await,
    };
    bytes.filter(|bytes| !bytes.is_empty())
}

/// As [`Memory`], for looks that wait for an ancestor as long as [`memory`] does.
pub(super) struct Glances {
    tid: u32,
    open: Option<File>,
}

impl Glances {
    /// Runs `work`, which awaits nothing but these looks. Where the server itself may look, they all share one
    /// trip to another thread.
    pub async fn take<T: Send + 'static, F: Future<Output = Option<T>> + Send>(
        tid: u32,
        work: impl FnOnce(Self) -> F + Send + 'static,
    ) -> Option<T> {
        if ancestor_of(tid).is_some() {
            return work(Self { tid, open: None }).await;
        }
        aside(move || {
            let open = Some(File::open(format!("/proc/{tid}/task/{tid}/mem")).ok()?);
            match pin!(work(Self { tid, open })).poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(found) => found,
                Poll::Pending => None,
            }
        })
        .await
    }

    /// Like [`memory`].
    pub async fn read(&self, address: u64, len: usize) -> Option<Vec<u8>> {
        match &self.open {
            Some(file) => read_at(file, address, len),
            None => memory(self.tid, address, len).await,
        }
    }
}

fn read_at(memory: &File, address: u64, len: usize) -> Option<Vec<u8>> {
    let mut bytes = vec![0; len.min(MOST_BYTES)];
    let got = memory.read_at(&mut bytes, address).ok().filter(|&got| got > 0)?;
    bytes.truncate(got);
    Some(bytes)
}

/// A thread's memory, for many looks in a row.
pub(super) enum Memory {
    Open(File),
    Shown { tid: u32, ancestor: Queue, runtime: tokio::runtime::Handle },
}

impl Memory {
    /// Runs `work` [`aside`].
    pub async fn examine<T: Send + 'static>(
        tid: u32,
        work: impl FnOnce(&Self) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let runtime = tokio::runtime::Handle::current();
        aside(move || match File::open(format!("/proc/{tid}/task/{tid}/mem")) {
            Ok(file) => work(&Self::Open(file)),
            Err(_) => work(&Self::Shown { tid, ancestor: ancestor_of(tid)?, runtime }),
        })
        .await
    }

    /// Like [`memory`].
    pub fn read(&self, address: u64, len: usize) -> Option<Vec<u8>> {
        match self {
            Self::Open(file) => read_at(file, address, len),
            Self::Shown { tid, ancestor, runtime } => {
                let look =
                    Look { tid: *tid, address: Some(address), len: len.min(MOST_BYTES) as u32 };
                runtime.block_on(look.ask(ancestor.clone())).filter(|bytes| !bytes.is_empty())
            }
        }
    }
}

/// Runs something that reads a caller's memory, maps or files, and so may block.
pub(super) async fn aside<T: Send + 'static>(
    look: impl FnOnce() -> Option<T> + Send + 'static,
) -> Option<T> {
    tracing::trace!("a look at a caller takes another thread");
    let mut looking = tokio::task::spawn_blocking(look);
    for _ in 0..PARTS {
        if let Ok(seen) = tokio::time::timeout(LOOK_LIMIT / PARTS, &mut looking).await {
            return seen.ok()?;
        }
    }
    None
}

fn ancestor_of(tid: u32) -> Option<Queue> {
    let parent =
        |&pid: &u32| super::family(pid).ok().map(|(_, parent)| parent).filter(|&pid| pid > 1);
    let first = Some(tid).filter(|_| !ANCESTORS.is_empty());
    (std::iter::successors(first, parent).take(ANCESTORS_SEARCHED))
        .find_map(|pid| Some(ANCESTORS.get(&pid)?.clone()))
}

/// Has process `pid`, which is in [`lend_sight`], look at its descendants until it hangs up.
pub async fn borrow_sight(pid: u32, mut socket: tokio::net::UnixStream) {
    let (queue, mut looks) = mpsc::channel::<(Look, oneshot::Sender<_>)>(LOOKS_QUEUED);
    ANCESTORS.insert(pid, queue.clone());
    let serve = async {
        socket.write_u8(0).await?;
        loop {
            let (look, tell) = tokio::select! {
                Some(next) = looks.recv() => next,
                _ = socket.read_u8() => return io::Result::Ok(()),
            };
            socket.write_all(&look.to_bytes()).await?;
            let mut bytes = vec![0; MOST_BYTES.min(socket.read_u32_le().await? as usize)];
            socket.read_exact(&mut bytes).await?;
            drop(tell.send(bytes));
        }
    };
    drop(serve.await);
    ANCESTORS.remove_if(&pid, |_, known| known.same_channel(&queue));
}

/// Waits until the server is in [`borrow_sight`], and then looks for it on a thread of its own.
pub fn lend_sight(mut socket: std::os::unix::net::UnixStream) -> io::Result<()> {
    socket.read_exact(&mut [0])?;
    let mut looker = Looker::start()?;
    let serve = move || -> io::Result<()> {
        loop {
            let mut look = [0; 16];
            socket.read_exact(&mut look)?;
            let look = Look::from_bytes(look);
            let seen = if look.address.is_some() { looker.make(look) } else { Some(look.make()) };
            if seen.is_none() {
                looker = Looker::start()?;
            }
            let bytes = seen.unwrap_or_default();
            socket.write_all(&[&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat())?;
        }
    };
    std::thread::Builder::new().spawn(serve).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ancestor_shows_memory_until_it_hangs_up() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let (near, far) = std::os::unix::net::UnixStream::pair().unwrap();
            let (pid, end) = (std::process::id(), far.try_clone().unwrap());
            near.set_nonblocking(true).unwrap();
            let borrowed = tokio::spawn(borrow_sight(pid, near.try_into().unwrap()));
            aside(|| lend_sight(far).ok()).await.unwrap();
            assert!(ancestor_of(pid).is_some());
            let text = b"seen";
            assert_eq!(memory(pid, text.as_ptr() as u64, 4).await.unwrap(), text);
            assert_eq!(memory(pid, 0, 4).await, None);
            end.shutdown(std::net::Shutdown::Both).unwrap();
            borrowed.await.unwrap();
            assert!(ancestor_of(pid).is_none());
        });
    }

    #[tokio::test]
    async fn a_look_outlasts_a_pause_of_the_looker() {
        let (finish, finished) = std::sync::mpsc::channel();
        let pause = async {
            std::thread::sleep(LOOK_LIMIT);
            // The timers that have run out meanwhile come first.
            tokio::time::sleep(Duration::from_millis(10)).await;
            finish.send("seen").unwrap();
        };
        let (seen, ()) = tokio::join!(biased; aside(move || finished.recv().ok()), pause);
        assert_eq!(seen, Some("seen"));
    }
}
