//! A sorted map that stores each value as its differences from a neighbour.
//!
//! Files with neighbouring names have much the same times, ids and holders. So the map is a list of
//! blocks of a few dozen records, of which only the first is whole. Blocks are never changed in
//! place, so a copy of the map shares them. Snapshots and views carry them as they are, which makes
//! this layout a stored format:
//!
//! | A record, in postcard | |
//! |---|---|
//! | `u8` | How many bytes its key shares with the block's first: as many as it can, and 0 in that one |
//! | bytes | The rest of its key |
//! | bytes | Its value, encoded and padded with zeros to a multiple of 8. After the first record, each 8 are a mask of those that differ from the first value's, and then those |

use std::cmp::Ordering;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes;

use crate::Name;
use crate::encoding::{decode, decode_postcard, encode, is_postcard};

/// A lookup reads through half a block, and each block costs about two records more than it holds.
const MAX_RECORDS: usize = 32;
const MIN_RECORDS: usize = 6;

/// What a block costs beside its records: its place in the list, its counts and the allocator's.
const BLOCK_BYTES: usize = 56;

/// Room for most values.
const VALUE_BYTES: usize = 160;

/// A value's form in a block. Fields of varying length are best put last.
pub trait Pack: Sized {
    type Form: DeserializeOwned;

    fn pack(&self) -> impl Serialize;
    fn from_form(form: Self::Form) -> Self;

    /// Zeros may follow the value.
    fn unpack(bytes: &[u8]) -> Option<Self> {
        decode(bytes).ok().map(Self::from_form)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Packed<V> {
    /// In order, and none is empty.
    blocks: Vec<Arc<[u8]>>,
    len: usize,
    heap_bytes: usize,
    values: PhantomData<V>,
}

#[derive(Clone, Copy, Default)]
struct Record<'a> {
    shared: usize,
    suffix: &'a [u8],
    body: &'a [u8],
}

/// A record's whole key and value.
type Pair = (Vec<u8>, Vec<u8>);

/// Where a key is, or belongs.
struct Spot<'a> {
    block: usize,
    /// The bytes of its record, or an empty range where they would go.
    bytes: Range<usize>,
    first: Record<'a>,
    found: Option<Record<'a>>,
}

impl<V> Default for Packed<V> {
    fn default() -> Self {
        Self { blocks: Vec::new(), len: 0, heap_bytes: 0, values: PhantomData }
    }
}

impl<V: Pack> Packed<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn heap_bytes(&self) -> usize {
        self.heap_bytes
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.find(key).found.is_some()
    }

    pub fn get(&self, key: &[u8]) -> Option<V> {
        self.find(key).value()
    }

    /// In the order of their keys.
    pub fn iter(&self) -> impl Iterator<Item = (Name, V)> {
        self.iter_from(&[])
    }

    /// The same, without the keys below `start`.
    pub fn iter_from(&self, start: &[u8]) -> impl Iterator<Item = (Name, V)> {
        let after = self.blocks.partition_point(|block| first(block).suffix <= start);
        let pairs = self.blocks[after.saturating_sub(1)..].iter().flat_map(|block| pairs(block));
        let pairs = pairs.skip_while(move |(key, _)| **key < *start);
        pairs.filter_map(|(key, value)| Some((key[..].into(), V::unpack(&value)?)))
    }

    /// Faster than [`Self::iter`], for scans that need no keys.
    pub fn values(&self) -> impl Iterator<Item = V> {
        self.blocks.iter().flat_map(|block| {
            let (base, mut buffer) = (first(block).body, Vec::with_capacity(VALUE_BYTES));
            let rest = records(block).skip(1);
            V::unpack(base).into_iter().chain(
                rest.filter_map(move |(_, record)| {
                    V::unpack(patched(base, record.body, &mut buffer))
                }),
            )
        })
    }

    /// Inserts or, with `None`, removes. Returns what was there.
    pub fn set(&mut self, key: &[u8], value: Option<&V>) -> Option<V> {
        self.set_bytes(key, value.map(padded).as_deref())
    }

    /// The same, for a value that is [`padded`] already.
    pub(crate) fn set_bytes(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<V> {
        let spot = self.find(key);
        let (old, had, index) = (spot.value(), spot.found.is_some(), spot.block);
        let block = self.blocks.get(index).map_or(&[][..], |block| block);
        let count = || records(block).count();
        let fits = match (had, &value) {
            (false, None) => return None,
            (false, Some(_)) => count() < MAX_RECORDS,
            (true, None) => count() > MIN_RECORDS,
            (true, Some(_)) => true,
        };
        if fits && spot.bytes.start > 0 {
            let mut record = Vec::with_capacity(VALUE_BYTES);
            if let Some(value) = &value {
                push(&mut record, Some((spot.first.suffix, spot.first.body)), key, value);
            }
            let edited = joined([&block[..spot.bytes.start], &record, &block[spot.bytes.end..]]);
            self.heap_bytes = self.heap_bytes + edited.len() - block.len();
            self.blocks[index] = edited;
        } else {
            // A block that has grown small is joined to the next.
            let end = (index + 1 + usize::from(had && !fits)).min(self.blocks.len());
            let mut all: Vec<Pair> =
                self.blocks[index..end].iter().flat_map(|block| pairs(block)).collect();
            let at = all.partition_point(|(other, _)| **other < *key);
            all.splice(
                at..at + usize::from(had),
                value.map(|value| (key.to_vec(), value.to_vec())),
            );
            let each = all.len().div_ceil(all.len().div_ceil(MAX_RECORDS).max(1)).max(1);
            self.splice(index..end, all.chunks(each).map(pack).collect());
        }
        self.len = self.len + usize::from(value.is_some()) - usize::from(had);
        old
    }

    fn find(&self, key: &[u8]) -> Spot<'_> {
        let after = self.blocks.partition_point(|block| first(block).suffix <= key);
        let index = after.saturating_sub(1);
        let block = self.blocks.get(index).map_or(&[][..], |block| block);
        let mut spot = Spot { block: index, bytes: 0..0, first: first(block), found: None };
        let shared = shared_bytes(spot.first.suffix, key);
        for (end, record) in records(block) {
            // No key is below the first, so one that leaves it sooner is greater.
            let order = match spot.bytes.start {
                0 => record.suffix.cmp(key),
                _ => shared
                    .cmp(&record.shared)
                    .then_with(|| record.suffix.iter().cmp(&key[shared..])),
            };
            match order {
                Ordering::Less => spot.bytes = end..end,
                Ordering::Equal => {
                    (spot.bytes.end, spot.found) = (end, Some(record));
                    break;
                }
                Ordering::Greater => break,
            }
        }
        spot
    }

    fn splice(&mut self, range: Range<usize>, blocks: Vec<Arc<[u8]>>) {
        let cost = |block: &Arc<[u8]>| block.len() + BLOCK_BYTES;
        self.heap_bytes += blocks.iter().map(cost).sum::<usize>();
        self.heap_bytes -= self.blocks[range.clone()].iter().map(cost).sum::<usize>();
        // Most directories need one block, and an emptied one none.
        if self.blocks.is_empty() {
            self.blocks.reserve_exact(blocks.len());
        }
        self.blocks.splice(range, blocks);
        if self.blocks.len() * 4 < self.blocks.capacity() {
            self.blocks.shrink_to_fit();
        }
    }
}

impl Spot<'_> {
    fn value<V: Pack>(&self) -> Option<V> {
        let body = self.found?.body;
        match self.bytes.start {
            0 => V::unpack(body),
            _ => V::unpack(patched(self.first.body, body, &mut Vec::with_capacity(VALUE_BYTES))),
        }
    }
}

impl Record<'_> {
    fn key(&self, first: &Self) -> Vec<u8> {
        [first.suffix.get(..self.shared).unwrap_or_default(), self.suffix].concat()
    }
}

/// Each record, and where it ends.
fn records(block: &[u8]) -> impl Iterator<Item = (usize, Record<'_>)> {
    let mut rest = block;
    std::iter::from_fn(move || {
        let shared = *rest.split_off_first()?;
        let (suffix, body) = (take_bytes(&mut rest)?, take_bytes(&mut rest)?);
        Some((block.len() - rest.len(), Record { shared: shared.into(), suffix, body }))
    })
}

/// Most of a lookup's time goes here, so a length of one byte is read without postcard.
#[inline(always)]
fn take_bytes<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (bytes, after) = match **rest {
        [length @ ..0x80, ref after @ ..] => after.split_at_checked(length.into())?,
        _ => postcard::take_from_bytes(rest).ok()?,
    };
    *rest = after;
    Some(bytes)
}

/// In one allocation.
fn joined(parts: [&[u8]; 3]) -> Arc<[u8]> {
    let length = parts.iter().map(|part| part.len()).sum();
    let mut block: Arc<[u8]> = std::iter::repeat_n(0, length).collect();
    let (room, mut at) = (Arc::make_mut(&mut block), 0);
    for part in parts {
        room[at..at + part.len()].copy_from_slice(part);
        at += part.len();
    }
    block
}

fn first(block: &[u8]) -> Record<'_> {
    records(block).next().unwrap_or_default().1
}

fn pairs(block: &[u8]) -> impl Iterator<Item = Pair> {
    let (first, mut buffer) = (first(block), Vec::with_capacity(VALUE_BYTES));
    records(block).enumerate().map(move |(nth, (_, record))| {
        let value =
            if nth == 0 { record.body } else { patched(first.body, record.body, &mut buffer) };
        (record.key(&first), value.to_vec())
    })
}

fn pack(pairs: &[Pair]) -> Arc<[u8]> {
    let (mut block, mut first) = (Vec::with_capacity(pairs.len() * VALUE_BYTES), None);
    for (key, value) in pairs {
        push(&mut block, first, key, value);
        first.get_or_insert((key, value));
    }
    block.into()
}

/// Adds a record to a block whose `first` key and value are these, if it has any yet.
fn push(block: &mut Vec<u8>, first: Option<(&[u8], &[u8])>, key: &[u8], value: &[u8]) {
    let shared = first.map_or(0, |(first, _)| shared_bytes(first, key));
    let body = first.map_or_else(|| value.to_vec(), |(_, base)| patch(base, value));
    let record = (shared as u8, Bytes::new(&key[shared..]), Bytes::new(&body));
    postcard::to_io(&record, block).expect("bytes always serialise");
}

fn shared_bytes(first: &[u8], key: &[u8]) -> usize {
    first.iter().zip(key).take(u8::MAX.into()).take_while(|(a, b)| a == b).count()
}

pub(crate) fn padded(value: &impl Pack) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(VALUE_BYTES);
    encode(&value.pack(), &mut bytes).expect("stored types always serialise");
    bytes.resize(bytes.len().next_multiple_of(8), 0);
    bytes
}

fn word(bytes: &[u8], nth: usize) -> [u8; 8] {
    bytes.as_chunks().0.get(nth).copied().unwrap_or_default()
}

/// What turns `base` into `value`.
fn patch(base: &[u8], value: &[u8]) -> Vec<u8> {
    let mut patch = Vec::with_capacity(value.len() + value.len() / 8);
    for (nth, new) in value.as_chunks::<8>().0.iter().enumerate() {
        let (old, mask_at) = (word(base, nth), patch.len());
        let mut differing = u64::from_le_bytes(old) ^ u64::from_le_bytes(*new);
        patch.push(0);
        while differing != 0 {
            let bit = differing.trailing_zeros() as usize / 8;
            differing &= !(0xff << (8 * bit));
            patch[mask_at] |= 1 << bit;
            patch.push(new[bit]);
        }
    }
    patch
}

/// Builds it in `value`.
fn patched<'a>(base: &[u8], patch: &[u8], value: &'a mut Vec<u8>) -> &'a [u8] {
    let mut patch = patch.iter().copied();
    value.clear();
    while let Some(mut mask) = patch.next() {
        let mut bytes = word(base, value.len() / 8);
        while mask != 0 {
            bytes[mask.trailing_zeros() as usize] = patch.next().unwrap_or(0);
            mask &= mask - 1;
        }
        value.extend_from_slice(&bytes);
    }
    value
}

impl<V> Serialize for Packed<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.blocks.iter().map(|block| Bytes::new(block)))
    }
}

/// Accepts only whole blocks, with keys in order and values that can be read. Those of log
/// formats 2 and 3 hold postcard, and are packed again.
impl<'de, V: Pack> Deserialize<'de> for Packed<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (mut packed, mut last) = (Self::default(), None);
        let is_postcard = is_postcard(&deserializer);
        let blocks = Vec::<&[u8]>::deserialize(deserializer)?;
        if is_postcard {
            for (key, value) in blocks.into_iter().flat_map(pairs) {
                let form = decode_postcard(&value).map_err(D::Error::custom)?;
                packed.set(&key, Some(&V::from_form(form)));
            }
            return Ok(packed);
        }
        for block in &blocks {
            let first = first(block);
            let shares_most = |(_, record): (_, Record<'_>)| {
                shared_bytes(first.suffix, &record.key(&first)) == record.shared
            };
            let is_whole = first.shared == 0
                && records(block).any(|(end, _)| end == block.len())
                && records(block).skip(1).all(shares_most);
            let is_sound = |(key, value): Pair| {
                packed.len += 1;
                V::unpack(&value).is_some()
                    && value.len().is_multiple_of(8)
                    && last.replace(key) < last
            };
            if !is_whole || !pairs(block).all(is_sound) {
                return Err(D::Error::custom("a block of names makes no sense"));
            }
        }
        packed.splice(0..0, blocks.into_iter().map(Arc::from).collect());
        Ok(packed)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::encoding::{load, store};

    type Value = (u64, Vec<u8>);

    impl Pack for Value {
        type Form = Self;

        fn pack(&self) -> impl Serialize {
            self
        }

        fn from_form(form: Self) -> Self {
            form
        }
    }

    fn key(rng: &mut fastrand::Rng) -> Vec<u8> {
        let number = rng.usize(..700);
        format!("{}{number}", "k".repeat([0, 5, 300][number % 3])).into_bytes()
    }

    #[test]
    fn it_agrees_with_a_plain_map_as_it_fills_and_empties() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut packed, mut plain) = (Packed::<Value>::default(), BTreeMap::new());
        for inserts_in_ten in [9, 5, 1, 9, 0] {
            for _ in 0..10_000 {
                let key = key(&mut rng);
                assert_eq!(packed.get(&key).as_ref(), plain.get(&key));
                let value = (rng.u8(..10) < inserts_in_ten)
                    .then(|| (rng.u64(..) >> rng.u32(..64), vec![rng.u8(..2); rng.usize(..200)]));
                assert_eq!(packed.set(&key, value.as_ref()), plain.remove(&key));
                plain.extend(value.map(|value| (key, value)));
            }
            let pairs: Vec<_> = packed.iter().map(|(key, value)| (key.to_vec(), value)).collect();
            assert_eq!(pairs, Vec::from_iter(plain.clone()));
            assert!(packed.values().eq(plain.values().cloned()));
            assert_eq!(load(&store(&packed)), Ok(packed.clone()));
        }
        assert_eq!(packed, Packed::default());
    }

    #[test]
    fn damaged_blocks_are_refused_or_make_a_sound_map() {
        let (mut rng, mut packed) = (fastrand::Rng::with_seed(2), Packed::<Value>::default());
        for number in 0..100 {
            packed.set(format!("n{number}").as_bytes(), Some(&(number, vec![1; 9])));
        }
        let mut accepted = 0;
        for _ in 0..5000 {
            let mut bytes = store(&packed);
            let at = rng.usize(..bytes.len());
            bytes[at] = rng.u8(..);
            let Ok(mut damaged) = load::<Packed<Value>>(&bytes) else { continue };
            accepted += 1;
            for (key, value) in damaged.clone().iter() {
                assert_eq!(damaged.set(&key, None), Some(value));
            }
            assert_eq!(damaged, Packed::default());
        }
        assert!((1..5000).contains(&accepted));
    }
}
