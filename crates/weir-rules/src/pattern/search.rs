//! Looks for a path that one pattern matches and others do not, by running their automata abreast.

use std::collections::{HashSet, VecDeque};

use super::Pattern;
use super::automaton::{DEAD, State};

/// The search is exponential at worst, so it gives up after this many steps of an automaton.
const MAX_STEPS: usize = 5_000_000;

pub(crate) enum Example {
    Found(Vec<u8>),
    /// There is no such path. These rivals, by index, take the paths that match.
    Taken(Vec<usize>),
    Unknown,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Position {
    own: State,
    /// The rivals that can still match.
    rivals: Vec<(usize, State)>,
    starts_name: bool,
}

/// Letters and digits come first, to make an example readable.
fn readable_first() -> impl Iterator<Item = u8> {
    (b'a'..=b'z').chain(b'0'..=b'9').chain(1..=u8::MAX)
}

impl Pattern {
    /// A short path that matches this pattern and none of `rivals`.
    pub(crate) fn example(&self, rivals: &[&Pattern]) -> Example {
        let Some(path) = &self.0.literal else {
            // The pattern's own shortest path is nearly always free, and costs each rival one match.
            return match self.search(b"", &[]) {
                Example::Found(path) if !rivals.iter().any(|rival| rival.matches(&path)) => {
                    Example::Found(path)
                }
                _ => self.search(b"", rivals),
            };
        };
        match rivals.iter().position(|rival| rival.matches(path)) {
            Some(rival) => Example::Taken(vec![rival]),
            None => Example::Found(path.to_vec()),
        }
    }

    /// Whether it may match a path below `dir` that none of `rivals` does. It can match some path there.
    pub(crate) fn has_own_path_below(&self, dir: &[u8], rivals: &[&Pattern]) -> bool {
        rivals.is_empty() || !matches!(self.search(dir, rivals), Example::Taken(_))
    }

    /// Whether it can match a name in `dir`, and `names` matches every such name too.
    pub(crate) fn matches_only_children_like(&self, dir: &[u8], names: &Pattern) -> bool {
        let (own, names) = (&self.0.automaton, &names.0.automaton);
        let (mut pending, mut seen) = (vec![(own.enter(dir), names.start())], HashSet::new());
        while let Some((mine, theirs)) = pending.pop() {
            let bytes = (1..=u8::MAX).filter(|&byte| byte != b'/');
            let steps = bytes.map(|byte| (own.step(mine, byte), names.step(theirs, byte)));
            for next in steps.filter(|&next| next.0 != DEAD) {
                if own.outlook(next.0).already && !names.outlook(next.1).already
                    || seen.len() > MAX_STEPS / 256
                {
                    return false;
                }
                pending.extend(seen.insert(next).then_some(next));
            }
        }
        self.can_match_child(dir)
    }

    /// What it finds is the part below `dir`.
    fn search(&self, dir: &[u8], rivals: &[&Pattern]) -> Example {
        let own = &self.0.automaton;
        let rival = |index: usize| &rivals[index].0.automaton;
        let start = Position {
            own: own.enter(dir),
            rivals: (0..rivals.len()).map(|index| (index, rival(index).enter(dir))).collect(),
            starts_name: true,
        };
        let mut queue = VecDeque::from([(start, Vec::new())]);
        let (mut seen, mut takers, mut steps) = (HashSet::new(), Vec::new(), 0);
        while let Some((at, path)) = queue.pop_front() {
            if !at.starts_name && own.outlook(at.own).already {
                match at.rivals.iter().find(|&&(index, state)| rival(index).outlook(state).already)
                {
                    Some(&(index, _)) => takers.push(index),
                    None if dir.is_empty() => return Example::Found(self.fill_out(path, rivals)),
                    None => return Example::Found(path),
                }
            }
            for byte in readable_first() {
                let state = own.step(at.own, byte);
                if state == DEAD || (byte == b'/' && at.starts_name) {
                    continue;
                }
                steps += 1 + at.rivals.len();
                let moved =
                    at.rivals.iter().map(|&(index, state)| (index, rival(index).step(state, byte)));
                let rivals = moved.filter(|&(_, state)| state != DEAD).collect();
                let next = Position { own: state, rivals, starts_name: byte == b'/' };
                if !seen.contains(&next) {
                    seen.insert(next.clone());
                    queue.push_back((next, [&path[..], &[byte]].concat()));
                }
            }
            if steps > MAX_STEPS {
                return Example::Unknown;
            }
        }
        takers.sort_unstable();
        takers.dedup();
        Example::Taken(takers)
    }

    /// Gives each star a letter to match where it can: `a.vis` is typical, and `.vis` is not.
    fn fill_out(&self, mut path: Vec<u8>, rivals: &[&Pattern]) -> Vec<u8> {
        let empty = |path: &[u8]| self.captures(path).iter().filter(|part| part.is_empty()).count();
        for place in (0..=path.len()).rev() {
            let longer = [&path[..place], b"a", &path[place..]].concat();
            if self.matches(&longer)
                && empty(&longer) < empty(&path)
                && !rivals.iter().any(|rival| rival.matches(&longer))
            {
                path = longer;
            }
        }
        path
    }
}
