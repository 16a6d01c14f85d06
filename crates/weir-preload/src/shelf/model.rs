//! A server, a holder and three threads take steps in any order, while files change and leases lapse.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed, TestRunner};

use super::{Descriptor, Key, Offer, Session, Shelf, Stock};
use crate::Memory;

const LEASE: u64 = 10;
const NAMES: usize = 3;

/// One open file of the holder's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Open {
    name: usize,
    version: u64,
    tag: u64,
}

#[derive(Default)]
struct World<'a> {
    stock: Stock<(usize, u64)>,
    /// Those that have ended may still act.
    sessions: Vec<Session>,
    is_ended: bool,
    now: u64,
    renewed_at: Option<u64>,
    versions: [u64; NAMES],
    /// Changed in the view, and not withdrawn yet.
    untold: Option<usize>,
    orders: Vec<Open>,
    descriptors: BTreeMap<u32, Open>,
    threads: [Option<(usize, Offer<'a>, Option<Open>)>; 3],
    given: BTreeSet<Open>,
    unreported: Vec<(usize, u64)>,
}

/// All in one bucket, so that slots are used again.
fn key(name: usize) -> Key {
    [0, name as u64]
}

impl<'a> World<'a> {
    fn step(&mut self, shelf: &'a Shelf, action: u8, pick: usize) {
        let name = pick % NAMES;
        let session = self.sessions.iter().rev().nth(usize::from(pick > 26)).copied();
        match (action, session) {
            (0, _) | (_, None) => {
                self.sessions.push(self.stock.begin());
                (self.is_ended, self.renewed_at) = (false, None);
            }
            (1, _) if name == 0 => {
                self.stock.end();
                self.is_ended = true;
            }
            (..=4, _) => self.now += pick as u64 / 2,
            (..=10, Some(session)) => {
                self.stock.renew(session, self.now + LEASE);
                if self.sessions.last() == Some(&session) {
                    self.renewed_at = Some(self.now);
                }
            }
            (..=13, _) if self.untold.is_none() => {
                self.stock.set_behind(true);
                self.versions[name] += 1;
                self.untold = Some(name);
            }
            (..=30, Some(session)) => match self.untold.take() {
                Some(name) => {
                    self.stock.withdraw(key(name));
                    self.stock.set_behind(false);
                }
                None => {
                    let version = self.versions[name];
                    let tag = self.stock.order(session, key(name), (name, version));
                    self.orders.extend(tag.map(|tag| Open { name, version, tag }));
                }
            },
            (..=45, _) if !self.orders.is_empty() => {
                let open = self.orders.swap_remove(pick % self.orders.len());
                let free = (0..).find(|fd| !self.descriptors.contains_key(fd));
                let fd = free.filter(|_| pick != 0);
                self.descriptors.extend(fd.map(|fd| (fd, open)));
                let opened = fd.map(|fd| Descriptor { pid: 1, fd, inode: 0 });
                self.stock.deliver(key(open.name), open.tag, opened);
            }
            (..=52, _) => self.close(),
            (..=58, _) => self.commit(),
            _ => self.run_thread(shelf, pick / NAMES % 3, name),
        }
    }

    fn close(&mut self) {
        let spent = self.stock.spent();
        self.descriptors.retain(|_, open| !spent.contains(&open.tag));
    }

    /// An output frees just the versions that were opened.
    fn commit(&mut self) {
        let (mut reported, mut opened) = (self.stock.taken(), std::mem::take(&mut self.unreported));
        reported.sort_unstable();
        opened.sort_unstable();
        assert_eq!(reported, opened);
    }

    fn run_thread(&mut self, shelf: &'a Shelf, thread: usize, name: usize) {
        self.threads[thread] = match self.threads[thread].take() {
            None => shelf.find(key(name)).map(|offer| (name, offer, None)),
            Some((name, offer, None)) => {
                self.descriptors.get(&offer.fd).map(|&copy| (name, offer, Some(copy)))
            }
            Some((name, offer, Some(copy))) => {
                if offer.claim(self.now) {
                    assert_eq!((copy.name, copy.version), (name, self.versions[name]));
                    assert!(!self.is_ended, "a fenced task has opened a file");
                    assert!(self.renewed_at.is_some_and(|at| self.now < at + LEASE), "no lease");
                    assert!(self.given.insert(copy), "two calls share an offset");
                    self.unreported.push((name, copy.version));
                }
                None
            }
        };
    }
}

#[test]
fn a_file_is_taken_once_while_it_is_current_and_leased_and_is_always_reported() {
    let config = Config {
        cases: 400,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    };
    let (steps, given) =
        (prop::collection::vec((0..100u8, 0..30usize), 1000), std::cell::Cell::new(0));
    let ran = TestRunner::new(config).run(&steps, |steps| {
        let (memory, mut world) = (Memory::for_shelf().unwrap(), World::default());
        // SAFETY: the stock keeps the mapping, which does not move, for as long as the world lasts.
        let shelf = unsafe { &*std::ptr::from_ref(memory.shelf().unwrap()) };
        world.stock.furnish(memory);
        steps.into_iter().for_each(|(action, pick)| world.step(shelf, action, pick));
        world.commit();
        given.set(given.get() + world.given.len());
        Ok(())
    });
    ran.unwrap();
    assert!(given.get() > 2000, "only {} files were taken", given.get());
}
