//! The board on which polling programs find sizes. See [`weir_preload::board`].
//!
//! It says only "nothing but the size has changed". Whether a caller may have an answer without
//! waiting, and all the rest of that answer, comes from the caller's own `stat` through the mount.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_core::{DirId, DirView, GenId, Name};
use weir_node::awaiting::Place;
use weir_node::{Loan, Node, Observer};
use weir_preload::board::{Slot, Watch, digest};
use weir_preload::{Memory, steady_ns};

const MAX_SLOTS: usize = 1 << 17;
/// A slot with its records here takes about 256 bytes, and they are borrowed this many at a time.
const SLOTS_A_LOAN: usize = 2048;
const LOAN_BYTES: usize = 512 << 10;
const MEMORY_SHARE: u64 = 16;
const REFRESH_EVERY: Duration = Duration::from_millis(50);
const VALID_FOR: Duration = Duration::from_millis(250);
/// The server cannot see which slots are still read, so now and then it starts afresh.
const MAX_AGE: Duration = Duration::from_secs(600);

/// The core's mutex is taken before this one.
#[derive(Default)]
pub(crate) struct Polled(Mutex<Option<Board>>);

struct Board {
    memory: Memory,
    loans: Vec<Loan>,
    dirs: HashMap<DirId, Dir>,
    free_slots: Vec<usize>,
    used_slots: usize,
    pollers: HashSet<u32>,
}

#[derive(Default)]
struct Dir {
    files: HashMap<Name, File>,
    /// The names in it that lead to other watched files.
    ways: HashSet<Name>,
}

struct File {
    slot: usize,
    /// Set if its size follows the progress of this generation.
    growing: Option<GenId>,
}

impl Polled {
    /// Makes sure that there is a board with a slot to spare, and says which it is.
    pub fn open(self: &Arc<Self>, node: &Node, pid: u32) -> Option<u64> {
        let share_bytes = (node.net().settings().memory_bytes / MEMORY_SHARE) as usize;
        let slots = MAX_SLOTS.min(share_bytes / LOAN_BYTES * SLOTS_A_LOAN);
        let mut held = self.0.lock();
        if held.is_none() {
            let (loans, dirs, free_slots, pollers) = Default::default();
            let memory = Memory::for_board(slots).ok()?;
            tokio::spawn(refresh(self.clone(), node.clone(), memory.address().inode));
            *held = Some(Board { memory, loans, dirs, free_slots, used_slots: 0, pollers });
        }
        let board = held.as_mut()?;
        board.pollers.insert(pid);
        let lent_slots = board.loans.len() * SLOTS_A_LOAN;
        if board.free_slots.is_empty() && board.used_slots == lent_slots && lent_slots < slots {
            board.loans.push(node.lend(LOAN_BYTES)?);
        }
        Some(board.memory.address().inode)
    }

    /// Notes that `name` leads to a watched file.
    pub fn add_way(&self, board: u64, dir: DirId, name: &[u8]) -> Option<()> {
        self.with(board, |board| _ = board.dirs.entry(dir).or_default().ways.insert(name.into()))
    }

    pub fn add(
        &self,
        board: u64,
        dir: DirId,
        place: &Place,
        growing: Option<GenId>,
        size: u64,
    ) -> Option<Watch> {
        self.with(board, |board| board.add(dir, place, growing, size))?
    }

    fn with<R>(&self, inode: u64, work: impl FnOnce(&mut Board) -> R) -> Option<R> {
        self.0.lock().as_mut().filter(|board| board.memory.address().inode == inode).map(work)
    }

    /// The directories whose views its answers come from.
    pub fn dirs(&self) -> Vec<DirId> {
        self.0.lock().iter().flat_map(|board| board.dirs.keys().copied()).collect()
    }

    /// The mount is about to show this size, so the board may never again show less.
    pub fn showing(&self, place: &Place, id: GenId, safe_bytes: u64) {
        if let Some(board) = &*self.0.lock()
            && let Some(file) =
                board.dirs.get(&place.dir).and_then(|dir| dir.files.get(&place.name))
            && file.growing == Some(id)
        {
            board.show(file, safe_bytes);
        }
    }
}

impl Observer for Polled {
    fn behind(&self, is_behind: bool) {
        if let Some(board) = &*self.0.lock() {
            let flag = &board.memory.board().header.is_behind;
            flag.store(is_behind.into(), SeqCst);
        }
    }

    fn changed(&self, dir: DirId, name: Option<&Name>) {
        let mut held = self.0.lock();
        let Some(board) = held.as_mut() else { return };
        let Some(dir) = board.dirs.get_mut(&dir) else { return };
        match name.filter(|name| !dir.ways.contains(*name)).map(|name| dir.files.remove(name)) {
            Some(Some(file)) => {
                board.slot(&file).tag.store(0, SeqCst);
                board.free_slots.push(file.slot);
            }
            Some(None) => {}
            None => *held = None,
        }
    }
}

impl Board {
    fn slot(&self, file: &File) -> &Slot {
        &self.memory.board().slots[file.slot]
    }

    fn show(&self, file: &File, size: u64) {
        self.slot(file).size.fetch_max(size, SeqCst);
    }

    fn add(
        &mut self,
        dir: DirId,
        place: &Place,
        growing: Option<GenId>,
        size: u64,
    ) -> Option<Watch> {
        static NEXT_TAG: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(1);
        let (files, slots) =
            (&mut self.dirs.entry(dir).or_default().files, self.memory.board().slots);
        if !files.contains_key(&place.name) {
            let is_spare = self.used_slots < self.loans.len() * SLOTS_A_LOAN;
            let slot = self.free_slots.pop().or(is_spare.then_some(self.used_slots))?;
            self.used_slots = self.used_slots.max(slot + 1);
            slots[slot].size.store(size, SeqCst);
            slots[slot].tag.store(NEXT_TAG.fetch_add(1, SeqCst), SeqCst);
            files.insert(place.name.clone(), File { slot, growing });
        }
        let slot = files.get(&place.name)?.slot;
        let (tag, path_digest) = (slots[slot].tag.load(SeqCst), digest(&[&place.path]));
        let board = self.memory.address();
        Some(Watch { board, slot: slot as u64, tag, path_digest })
    }

    fn refresh(&self, dir: DirId, view: &DirView) {
        for file in self.dirs.get(&dir).into_iter().flat_map(|dir| dir.files.values()) {
            if let Some(id) = file.growing {
                self.show(file, view.progress(id).safe_bytes);
            }
        }
    }
}

impl Drop for Board {
    fn drop(&mut self) {
        let board = self.memory.board();
        board.slots[..self.used_slots].iter().for_each(|slot| slot.tag.store(0, SeqCst));
    }
}

/// Keeps a board current for as long as it is of use, and then takes it down.
async fn refresh(polled: Arc<Polled>, node: Node, inode: u64) {
    let (pipeline, born) = (node.pipeline(), Instant::now());
    let round = || {
        let until_ns = steady_ns() + VALID_FOR.as_nanos() as u64;
        let dirs = polled.with(inode, |board| {
            board.pollers.retain(|&pid| weir_process::is_thread_of(pid, pid));
            (!board.pollers.is_empty()).then(|| board.dirs.keys().copied().collect::<Vec<_>>())
        })??;
        for dir in dirs {
            node.try_look(dir, |view| polled.with(inode, |board| board.refresh(dir, view)))??;
        }
        (born.elapsed() < MAX_AGE && Arc::ptr_eq(&pipeline, &node.pipeline())).then_some(())?;
        polled
            .with(inode, |board| board.memory.board().header.valid_until_ns.store(until_ns, SeqCst))
    };
    while round().is_some() {
        tokio::time::sleep(REFRESH_EVERY).await;
    }
    polled.0.lock().take_if(|board| board.memory.address().inode == inode);
}
