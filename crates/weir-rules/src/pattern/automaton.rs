//! A pattern as a deterministic automaton, which also answers questions about unfinished paths.

use std::collections::HashMap;

use regex_automata::dfa::{Automaton as _, StartKind, dense};
use regex_automata::util::{start, syntax};
use regex_automata::{Anchored, MatchKind, meta, nfa::thompson};

/// Patterns such as `*a????????????????????` need a state for each subset of positions.
const MAX_TABLE_BYTES: usize = 1 << 20;

/// A row of the table, as the index of its first cell.
pub(super) type State = u32;
/// The state that no continuation leads out of.
pub(super) const DEAD: State = 0;

pub(super) struct Automaton {
    /// Bytes that the pattern cannot tell apart share a column.
    columns: [u8; 256],
    /// Rows are `1 << row_shift` cells wide.
    row_shift: u32,
    cells: Vec<State>,
    outlooks: Vec<Outlook>,
}

/// How a match can be reached from a state.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Outlook {
    pub already: bool,
    /// By one or more bytes, none a slash.
    pub by_a_name: bool,
    /// By one or more bytes, the first not a slash.
    pub by_a_path: bool,
}

pub(super) fn group_finder(regex: &str) -> Option<meta::Regex> {
    meta::Regex::builder()
        .configure(meta::Config::new().utf8_empty(false).dfa(false))
        .syntax(syntax::Config::new().utf8(false))
        .build(regex)
        .ok()
}

impl Automaton {
    /// `None` if the table would be too large.
    pub fn new(regex: &str) -> Option<Automaton> {
        let config = dense::Config::new()
            .match_kind(MatchKind::All)
            .start_kind(StartKind::Anchored)
            .dfa_size_limit(Some(MAX_TABLE_BYTES))
            .determinize_size_limit(Some(4 * MAX_TABLE_BYTES));
        let dfa = dense::Builder::new()
            .configure(config)
            .syntax(syntax::Config::new().utf8(false))
            .thompson(thompson::Config::new().utf8(false))
            .build(regex)
            .ok()?;
        let first = dfa.start_state(&start::Config::new().anchored(Anchored::Yes)).ok()?;
        let columns: [u8; 256] = std::array::from_fn(|byte| dfa.byte_classes().get(byte as u8));
        let mut samples: Vec<u8> = (0..=u8::MAX).collect();
        samples.dedup_by_key(|byte| columns[usize::from(*byte)]);
        let row_shift = samples.len().next_power_of_two().trailing_zeros();

        let mut automaton = Automaton {
            columns,
            row_shift,
            cells: vec![DEAD; 1 << row_shift],
            outlooks: vec![Outlook::default()],
        };
        let mut rows = HashMap::from([(first, automaton.start())]);
        let mut found = vec![first];
        while let Some(&state) = found.get(automaton.outlooks.len() - 1) {
            for &byte in &samples {
                let next = dfa.next_state(state, byte);
                automaton.cells.push(if dfa.is_dead_state(next) {
                    DEAD
                } else {
                    *rows.entry(next).or_insert_with(|| {
                        found.push(next);
                        (found.len() as State) << row_shift
                    })
                });
            }
            let already = dfa.is_match_state(dfa.next_eoi_state(state));
            automaton.outlooks.push(Outlook { already, ..Outlook::default() });
            automaton.cells.resize(automaton.outlooks.len() << row_shift, DEAD);
        }
        automaton.look_ahead();
        Some(automaton)
    }

    /// Spreads each match backwards to the states that lead to it, until nothing changes.
    fn look_ahead(&mut self) {
        let mut samples: Vec<u8> = (0..=u8::MAX).filter(|&byte| byte != b'/').collect();
        samples.dedup_by_key(|byte| self.columns[usize::from(*byte)]);
        let mut changed = true;
        while std::mem::take(&mut changed) {
            for row in (0..self.outlooks.len()).rev() {
                let mut outlook = self.outlooks[row];
                for &byte in &samples {
                    let state = self.step((row as State) << self.row_shift, byte);
                    let next = self.outlook(state);
                    let deeper = self.outlook(self.step(state, b'/'));
                    outlook.by_a_name |= next.already || next.by_a_name;
                    outlook.by_a_path |= next.already || next.by_a_path || deeper.by_a_path;
                }
                changed |= std::mem::replace(&mut self.outlooks[row], outlook) != outlook;
            }
        }
    }

    pub fn start(&self) -> State {
        1 << self.row_shift
    }

    #[inline]
    pub fn step(&self, state: State, byte: u8) -> State {
        self.cells[state as usize + usize::from(self.columns[usize::from(byte)])]
    }

    #[inline]
    pub fn outlook(&self, state: State) -> Outlook {
        self.outlooks[(state >> self.row_shift) as usize]
    }

    #[inline]
    fn walk(&self, path: &[u8]) -> State {
        let mut state = self.start();
        for &byte in path {
            state = self.step(state, byte);
            if state == DEAD {
                break;
            }
        }
        state
    }

    #[inline]
    pub fn accepts(&self, path: &[u8]) -> bool {
        self.outlook(self.walk(path)).already
    }

    /// The state just inside a directory.
    pub fn enter(&self, dir: &[u8]) -> State {
        let state = self.walk(dir);
        if dir.is_empty() { state } else { self.step(state, b'/') }
    }

    /// The outlook just inside a directory.
    pub fn inside(&self, dir: &[u8]) -> Outlook {
        self.outlook(self.enter(dir))
    }

    /// The rest of every match below `dir`, or only its `first_name`, if that is the same for all.
    pub fn only_way_on(&self, dir: &[u8], first_name: bool) -> Option<Vec<u8>> {
        let (mut state, mut way) = (self.enter(dir), Vec::new());
        loop {
            let leads_on = |&byte: &u8| {
                let next = self.step(state, byte);
                let (outlook, deeper) = (self.outlook(next), self.outlook(self.step(next, b'/')));
                outlook.already || outlook.by_a_path || deeper.by_a_path
            };
            let may_end = self.outlook(state).already || first_name && leads_on(&b'/');
            let mut bytes =
                (0..=u8::MAX).filter(|&byte| !first_name || byte != b'/').filter(leads_on);
            match (bytes.next(), bytes.next()) {
                (None, _) => return may_end.then_some(way),
                (Some(byte), None) if !may_end => {
                    way.push(byte);
                    state = self.step(state, byte);
                }
                _ => return None,
            }
        }
    }
}
