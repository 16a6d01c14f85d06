//! A value that is encoded once, however many are sent it.
//!
//! A commit's entry goes into its directory's block, to its writer and to its readers, often through gateways,
//! and into their views. All of those take the bytes that were made for the block.

use std::marker::PhantomData;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use serde::de::value::SeqAccessDeserializer;
use serde::de::{Error, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::encoding::is_postcard;
use crate::packed::{Pack, padded};

#[derive(Clone)]
pub struct Shared<T>(Arc<(T, OnceLock<Vec<u8>>)>);

impl<T: Pack> Shared<T> {
    /// As a block has it.
    pub(crate) fn bytes(&self) -> &[u8] {
        self.0.1.get_or_init(|| padded(&**self))
    }
}

impl<T> From<T> for Shared<T> {
    fn from(value: T) -> Self {
        Self(Arc::new((value, OnceLock::new())))
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.0
    }
}

impl<T: PartialEq> PartialEq for Shared<T> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl<T: std::fmt::Debug> std::fmt::Debug for Shared<T> {
    fn fmt(&self, to: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (**self).fmt(to)
    }
}

impl<T: Pack> Serialize for Shared<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self.bytes())
    }
}

/// Up to log format 12, the replies in a snapshot have the plain value.
impl<'de, T: Pack + Deserialize<'de>> Deserialize<'de> for Shared<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        match is_postcard(&from) {
            true => T::deserialize(from).map(Self::from),
            false => from.deserialize_any(AnyForm(PhantomData)),
        }
    }
}

struct AnyForm<T>(PhantomData<T>);

impl<'de, T: Pack + Deserialize<'de>> Visitor<'de> for AnyForm<T> {
    type Value = Shared<T>;

    fn expecting(&self, to: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        to.write_str("a packed value")
    }

    fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<Shared<T>, E> {
        let value = T::unpack(bytes).filter(|_| bytes.len().is_multiple_of(8));
        let value = value.ok_or_else(|| E::invalid_value(Unexpected::Bytes(bytes), &self))?;
        Ok(Shared(Arc::new((value, bytes.to_vec().into()))))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, fields: A) -> Result<Shared<T>, A::Error> {
        T::deserialize(SeqAccessDeserializer::new(fields)).map(Shared::from)
    }
}

#[cfg(test)]
mod tests {
    use serde_bytes::Bytes;

    use super::*;
    use crate::encoding::{load, store};
    use crate::{Entries, Entry, Kind, Meta};

    fn entry() -> Entry {
        let meta = Meta { mode: 0o644, atime_ns: 1, mtime_ns: 20, ctime_ns: 300 };
        Entry { inode: 5 << 16, version: 9, meta, kind: Kind::Pipe, maker: None, store: None }
    }

    #[test]
    fn it_is_read_from_its_own_form_and_from_those_of_older_snapshots() {
        let shared = Shared::from(entry());
        for bytes in [store(&shared), store(&entry()), postcard::to_stdvec(&entry()).unwrap()] {
            let read: Shared<Entry> = load(&bytes).unwrap();
            assert_eq!((&read, read.bytes()), (&shared, shared.bytes()));
            let [mut by_bytes, mut by_value] = [Entries::default(), Entries::default()];
            by_bytes.set_shared(b"a", Some(&read));
            by_value.set(b"a", Some(&entry()));
            assert_eq!(by_bytes, by_value);
        }
    }

    #[test]
    fn bytes_that_would_spoil_a_block_are_refused() {
        let whole = Shared::from(entry()).bytes().to_vec();
        for bytes in [&whole[..8], &[&whole[..], &[0]].concat()] {
            assert!(load::<Shared<Entry>>(&store(&Bytes::new(bytes))).is_err());
        }
    }
}
