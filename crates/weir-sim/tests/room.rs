//! Nights whose writers go flat out on a small cluster, with random sizes, skews and layouts.
//!
//! The nodes' shares and admission are the server's own. Files, copies and tasks are a model, in which
//! every byte takes room and each task goes at a speed of its own.

use fastrand::Rng;
use rayon::prelude::*;
use weir_data_logic::admission::{self, Inputs, Scan, Seen, Stuck, Tally};
use weir_data_logic::room::{Class, Ranks, Room};

const CAPACITY: u64 = 1 << 30;
const WRITE_BYTES: u64 = CAPACITY / 128;
const SCANS: usize = 6;
const LATEST_START: u32 = 500;
const NEVER: u32 = u32::MAX;
/// The oldest scan's raw files, its calibrated ones, and images.
const OLDEST_RAW: u8 = 2;
const OLDEST_CAL: u8 = 3;
const LAST: u8 = 4;
/// A node with a reserve judges again after so many ticks.
const JUDGED_EVERY: u32 = 16;
const RELIEVED_EVERY: u32 = 4;

#[derive(Clone, Copy, PartialEq)]
enum State {
    Absent,
    Growing,
    Committed,
    Freed,
}

struct File {
    scan: usize,
    is_cal: bool,
    size: u64,
    /// Its writer's chance to get on in a tick, and the first tick in which it does.
    pace: (f64, u32),
    state: State,
    rank: u8,
    is_next: bool,
    /// Its last write found no room.
    is_stalled: bool,
    /// The home's copy and the second: where each is, and its bytes.
    copies: [(usize, u64); 2],
}

struct Night {
    rng: Rng,
    admits: bool,
    rooms: Vec<Room>,
    unjudged_bytes: Vec<u64>,
    /// By node, how many scans have its reserve's `next_bytes`.
    admitted: Vec<usize>,
    /// By scan and chunk, each raw file and then its calibrated one.
    files: Vec<File>,
    width: usize,
    has_reserved: bool,
}

impl Night {
    /// The largest scan's files take `part` of the cluster, with their copies.
    fn new(seed: u64, part: f64, admits: bool) -> Self {
        let mut rng = Rng::with_seed(seed);
        let nodes = rng.usize(6..=12);
        let sources = rng.usize(nodes / 3..=nodes);
        let first_worker = if rng.bool() { 0 } else { sources.min(nodes / 2) };
        let (width, ratio) = (sources * rng.usize(4..=8), 0.3 + 0.7 * rng.f64());
        let skew = [1.0, 1.5, 3.0][rng.usize(..3)];
        let weights = Vec::from_iter((0..width).map(|_| if rng.u8(..8) == 0 { skew } else { 1.0 }));
        let unit = part * (nodes as u64 * CAPACITY) as f64
            / (2.0 * (1.0 + ratio) * weights.iter().sum::<f64>());
        let paces = Vec::from_iter((0..width + nodes).map(|_| {
            (0.1 + 0.9 * rng.f64(), if rng.u8(..16) == 0 { rng.u32(..LATEST_START) } else { 0 })
        }));
        let mut files = Vec::new();
        for (scan, chunk) in (0..SCANS).flat_map(|scan| (0..width).map(move |it| (scan, it))) {
            let raw_bytes = unit * weights[chunk] * (0.8 + 0.2 * rng.f64());
            let worker = first_worker + (chunk + scan) % (nodes - first_worker);
            for (is_cal, home, bytes, pace) in [
                (false, chunk % sources, raw_bytes, paces[chunk]),
                (true, worker, raw_bytes * ratio, paces[width + worker]),
            ] {
                let (size, state, rank) = (bytes as u64, State::Absent, is_cal.into());
                files.push(File {
                    scan,
                    is_cal,
                    size,
                    pace,
                    state,
                    rank,
                    is_next: false,
                    is_stalled: false,
                    copies: [(home, 0); 2],
                });
            }
        }
        let ranks = Ranks { last_writer: LAST, has_later: false };
        let room = Room { memory_bytes: CAPACITY, ranks, ..Room::default() };
        let (rooms, unjudged_bytes) = (vec![room; nodes], vec![0; nodes]);
        Self {
            rng,
            admits,
            rooms,
            unjudged_bytes,
            admitted: vec![0; nodes],
            files,
            width,
            has_reserved: false,
        }
    }

    fn scan(&self, scan: usize) -> &[File] {
        &self.files[2 * self.width * scan..][..2 * self.width]
    }

    fn members(&self, scan: usize) -> impl Iterator<Item = &File> {
        self.scan(scan).iter().filter(|it| it.is_cal)
    }

    fn has_fired(&self, scan: usize) -> bool {
        self.members(scan).all(|it| matches!(it.state, State::Committed | State::Freed))
    }

    fn oldest(&self) -> Option<usize> {
        let unfired = || (0..SCANS).filter(|&it| !self.has_fired(it));
        let begun = || unfired().find(|&it| self.scan(it).iter().any(File::exists));
        unfired().find(|&it| self.members(it).any(File::exists)).or_else(begun)
    }

    fn set_copy(&mut self, file: usize, copy: usize, (node, bytes): (usize, u64)) {
        let old = std::mem::replace(&mut self.files[file].copies[copy], (node, bytes));
        self.rooms[old.0].kept_bytes -= old.1;
        self.rooms[node].kept_bytes += bytes;
        self.unjudged_bytes[node] += bytes - if old.0 == node { old.1.min(bytes) } else { 0 };
        assert!(self.rooms[node].kept_bytes <= CAPACITY);
    }

    fn free(&mut self, file: usize) {
        self.files[file].state = State::Freed;
        (0..2).for_each(|copy| self.set_copy(file, copy, (0, 0)));
    }

    fn judge(&mut self, node: usize) {
        self.unjudged_bytes[node] = 0;
        let looks = self.admits && admission::is_worth_judging(&self.rooms[node]);
        let see = |scan: usize| {
            let mut folders = vec![Tally::default(); 2];
            for it in self.scan(scan).iter().filter(|it| it.exists()) {
                let is_whole = it.state != State::Growing;
                let bytes = if is_whole { it.size } else { it.copies[0].1 };
                folders[usize::from(!it.is_cal)].add(bytes, 2, is_whole);
            }
            let held = self.scan(scan).iter().flat_map(|it| it.copies).filter(|it| it.0 == node);
            let is_awaited = !self.has_fired(scan);
            let scan = Scan { folders, members: is_awaited.then_some(self.width as u64) };
            Seen { scan, held_bytes: held.map(|it| it.1).sum(), is_awaited }
        };
        let begun = (0..SCANS).take_while(|&it| looks && self.scan(it).iter().any(File::exists));
        let (scans, nodes) = (Vec::from_iter(begun.map(see)), self.rooms.len() as u64);
        let verdict = admission::judge(&self.rooms[node], OLDEST_RAW..=OLDEST_CAL, &scans, nodes);
        self.admitted[node] = verdict.as_ref().map_or(0, |it| it.admitted);
        let reserve = verdict.map(|it| it.reserve);
        self.has_reserved |= reserve.is_some();
        self.rooms[node].reserve = reserve;
    }

    /// The emptiest node that `fits`, and has no copy of the file.
    fn spare_node(&self, file: usize, fits: impl Fn(&Room) -> bool) -> Option<usize> {
        let others = (0..self.rooms.len())
            .filter(|&node| self.files[file].copies.iter().all(|it| it.0 != node));
        others.filter(|&it| fits(&self.rooms[it])).min_by_key(|&it| self.rooms[it].kept_bytes)
    }

    /// How much of a file its writer could have written, or None if it cannot be begun yet.
    fn available_bytes(&self, at: usize) -> Option<u64> {
        let file = &self.files[at];
        if !file.is_cal {
            let before = at.checked_sub(2 * self.width).map(|it| &self.files[it]);
            return before.is_none_or(File::is_written).then_some(file.size);
        }
        let raw = Some(&self.files[at - 1]).filter(|it| it.exists())?;
        let streamed =
            u128::from(file.size - 1) * u128::from(raw.copies[0].1) / u128::from(raw.size);
        Some(if raw.state == State::Growing { streamed as u64 } else { file.size })
    }

    /// Writes a little. False if there is no room for that.
    fn write(&mut self, at: usize) -> bool {
        let Some(available_bytes) = self.available_bytes(at) else { return true };
        let File { rank, is_next, copies: [(home, written), _], .. } = self.files[at];
        self.files[at].state = State::Growing;
        let bytes = (available_bytes - written).min(WRITE_BYTES);
        let room = &self.rooms[home];
        let fits = bytes
            <= if is_next {
                room.bytes_for_next(rank)
            } else {
                room.bytes_for(Class::Home { rank })
            };
        self.set_copy(at, 0, (home, written + bytes * u64::from(fits)));
        fits
    }

    /// Brings the second copy up to date, here or on another node. False if none has room.
    fn copy(&mut self, at: usize) -> bool {
        let File { rank, copies: [(home, written), (second, copied)], .. } = self.files[at];
        let room_bytes = |room: &Room| room.bytes_for(Class::Second { rank });
        let stays =
            copied > 0 && second != home && room_bytes(&self.rooms[second]) >= written - copied;
        let node =
            if stays { Some(second) } else { self.spare_node(at, |it| room_bytes(it) >= written) };
        node.inspect(|&node| self.set_copy(at, 1, (node, written))).is_some()
    }

    /// Moves one committed file off a node that has stalled writers.
    fn relieve(&mut self, node: usize, stalled: &[usize]) {
        let stalled = stalled.iter().map(|&at| &self.files[at]);
        let stalled = stalled.filter(|it| it.is_stalled);
        let free = stalled.filter(|it| !self.rooms[node].holds_back(it.rank, it.is_next));
        let admitted = free.map(|it| it.rank).max();
        let is_crowded = |room: &Room, bytes| room.is_crowded_for(admitted.unwrap_or(0), bytes);
        let copies = (0..self.files.len()).flat_map(|at| [(at, 1), (at, 0)]);
        let found = copies.filter(|it| it.1 == 1 || admitted.is_some()).find_map(|(at, copy)| {
            let (file, (holder, bytes)) = (&self.files[at], self.files[at].copies[copy]);
            let is_offered = holder == node && file.state == State::Committed;
            let taker = is_offered.then(|| self.spare_node(at, |it| !is_crowded(it, bytes)))??;
            Some((at, copy, (taker, bytes)))
        });
        if let Some((at, copy, place)) = found.filter(|_| is_crowded(&self.rooms[node], 0)) {
            self.set_copy(at, copy, place);
        }
    }

    fn give_a_turn(&mut self, node: usize, stalled: &[usize], still_for: u32) {
        let Some(oldest) = self.oldest() else { return };
        let own = Vec::from_iter(stalled.iter().filter(|&&at| self.files[at].scan == oldest));
        let stuck = Vec::from_iter(own.iter().map(|&&at| &self.files[at]).map(|it| Stuck {
            bytes: it.copies[0].1,
            given_rank: OLDEST_RAW + u8::from(it.is_cal),
            rank: it.rank,
        }));
        let may_be_freed =
            self.scan(oldest).iter().any(|it| !it.is_cal && it.state == State::Committed);
        let inputs = match may_be_freed {
            false => Inputs::None,
            true if still_for < 120 => Inputs::MayBeFreed,
            true => Inputs::Stay,
        };
        if let Some((index, rank)) = admission::next_turn(&self.rooms[node], &stuck, inputs) {
            self.files[*own[index]].rank = rank;
        }
    }

    fn tick(&mut self, tick: u32, still_for: u32) {
        let (oldest, mut stalled) = (self.oldest(), vec![Vec::new(); self.rooms.len()]);
        for at in 0..self.files.len() {
            let File { state, pace: (chance, first_tick), .. } = self.files[at];
            let is_due = still_for > 20 || self.rng.f64() < chance;
            if tick < first_tick || !is_due || !matches!(state, State::Absent | State::Growing) {
                continue;
            }
            let (has_written, has_copied) = (self.write(at), self.copy(at));
            let file = &mut self.files[at];
            let (home, rank) = (file.copies[0].0, file.rank);
            if !(has_written && has_copied) && oldest == Some(file.scan) {
                file.rank = rank.max(OLDEST_RAW + u8::from(file.is_cal));
            }
            file.is_stalled = !has_written;
            file.is_next |= !has_written && file.scan < self.admitted[home];
            if file.copies[1].1 == file.size {
                file.state = State::Committed;
                if file.is_cal {
                    self.free(at - 1);
                }
            }
            if !(has_written && has_copied) {
                stalled[home].push(at);
            }
        }
        for (node, stalled) in
            stalled.iter().enumerate().filter(|_| tick.is_multiple_of(RELIEVED_EVERY))
        {
            if stalled.iter().any(|&at| self.files[at].is_stalled) {
                self.relieve(node, stalled);
            }
            if still_for > 40 {
                self.give_a_turn(node, stalled, still_for);
            }
        }
        for (node, room) in self.rooms.clone().iter().enumerate() {
            if self.unjudged_bytes[node] >= admission::step_bytes(room)
                || room.reserve.is_some() && tick.is_multiple_of(JUDGED_EVERY)
            {
                self.judge(node);
            }
        }
        if let Some(scan) = self.unread().filter(|_| self.rng.u8(..20) == 0) {
            (2 * self.width * scan..2 * self.width * (scan + 1)).for_each(|at| self.free(at));
        }
    }

    /// The scan that the imager takes next, which it is sure to do in the end.
    fn unread(&self) -> Option<usize> {
        (0..SCANS).find(|&it| self.has_fired(it) && self.scan(it)[1].state != State::Freed)
    }

    fn drains(&mut self) -> bool {
        let (mut kept, mut still_for) = (Vec::new(), 0);
        for tick in 0.. {
            self.tick(tick, still_for);
            let now = Vec::from_iter(self.rooms.iter().map(|it| it.kept_bytes));
            still_for = if std::mem::replace(&mut kept, now) == kept { still_for + 1 } else { 0 };
            if self.is_over() || tick > LATEST_START && still_for > 200 && self.unread().is_none() {
                break;
            }
        }
        self.is_over()
    }

    /// A scan that lacks a chunk stays.
    fn is_over(&self) -> bool {
        let is_whole = |scan: &&[File]| scan.iter().all(|it| it.pace.1 != NEVER);
        let mut files = self.files.chunks(2 * self.width).filter(is_whole).flatten();
        files.all(|it| it.state == State::Freed)
    }
}

impl File {
    fn exists(&self) -> bool {
        self.state != State::Absent
    }

    fn is_written(&self) -> bool {
        self.state == State::Freed || self.copies[0].1 == self.size || self.pace.1 == NEVER
    }
}

/// The seeds whose nights stop for good.
fn stopped(part: f64, admits: bool) -> Vec<u64> {
    (0..500).into_par_iter().filter(|&seed| !Night::new(seed, part, admits).drains()).collect()
}

#[test]
fn scans_that_fit_always_drain() {
    for part in [0.2, 0.5, 0.6, 0.7, 0.8] {
        assert_eq!(stopped(part, true), [0; 0], "with scans of {part} of the cluster");
    }
}

#[test]
fn without_the_reserve_some_do_not() {
    assert_ne!(stopped(0.8, false), [0; 0]);
}

#[test]
fn small_scans_are_never_held_back() {
    for seed in 0..20 {
        let mut night = Night::new(seed, 0.03, true);
        assert!(night.drains() && !night.has_reserved, "seed {seed}");
    }
}

/// The seeds whose nights lack a chunk, and stop only with the reserve.
fn held_behind_a_missing_chunk(part: f64) -> Vec<u64> {
    let drains = |seed, admits| {
        let mut night = Night::new(seed, part, admits);
        night.files[0].pace.1 = NEVER;
        night.drains()
    };
    (0..200).into_par_iter().filter(|&seed| drains(seed, false) && !drains(seed, true)).collect()
}

#[test]
fn a_chunk_that_never_comes_holds_no_later_scan_back_that_the_shares_have_room_for() {
    assert_eq!(held_behind_a_missing_chunk(0.25), [0; 0]);
}

/// journal/bugs/scans-that-fit-can-gridlock.md. Once that is fixed, it demands none.
#[test]
fn known_bug_it_can_if_they_are_larger() {
    assert_eq!(held_behind_a_missing_chunk(0.35), [11]);
}

/// Likewise.
#[test]
fn known_bug_some_scans_that_fit_do_not_drain() {
    assert_eq!([1417, 1436].map(|seed| Night::new(seed, 0.7, true).drains()), [false; 2]);
}
