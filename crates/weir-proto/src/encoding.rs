//! How values become bytes, in messages and on disk: MessagePack, with a struct as an array of its
//! fields and a variant under its name.
//!
//! A type grows with no new format:
//!
//! | To add | Write |
//! |---|---|
//! | A variant | It, after the last. Stored variants keep their names and their order |
//! | A field of a stored type | It, after the last, with `#[serde(default, deserialize_with = "crate::added")]` |
//! | A field that is only sent | It, after the last, with `#[serde(default)]` |
//!
//! A reader refuses a field or a variant that it does not know, so none applies half of an entry.
//!
//! Log formats 1 to 3 were postcard, which has neither lengths nor names. Their entries are still
//! read, and may be sent on or stored again as they are, so each stored value says which it is.

use serde::{Deserialize, Deserializer, Serialize};

/// Starts a stored value. Postcard would write this number as one byte, so no older value does.
const MARK: [u8; 2] = [0x80, 0];

/// Room for most values.
const USUAL_BYTES: usize = 256;

/// Appends `value` to `out`. Only its own `Serialize` can fail, as that of a path does if it is not UTF-8.
pub fn encode<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) -> Result<(), String> {
    let mut serializer = rmp_serde::Serializer::new(out).with_human_readable();
    value.serialize(&mut serializer).map_err(|error| error.to_string())
}

/// Reads the value at the start of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, String> {
    let mut deserializer = rmp_serde::Deserializer::from_read_ref(bytes).with_human_readable();
    T::deserialize(&mut deserializer).map_err(|error| error.to_string())
}

/// A log's entry, record or snapshot.
pub fn store<T: Serialize>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    bytes.extend(MARK);
    encode(value, &mut bytes).expect("stored types always serialise");
    bytes
}

/// Reads what [`store`] wrote, in this log format or an earlier one.
pub fn load<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, String> {
    bytes.strip_prefix(&MARK).map_or_else(|| decode_postcard(bytes), decode)
}

pub fn decode_postcard<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, String> {
    postcard::from_bytes(bytes).map_err(|error| error.to_string())
}

/// Serde lets a type ask only one thing about its format, so [`decode`] answers it the other way.
pub fn is_postcard<'de>(from: &impl Deserializer<'de>) -> bool {
    !from.is_human_readable()
}

/// Reads a field that log formats 1 to 3 lack. From those it takes nothing, and gives the default.
pub fn added<'de, D, T>(from: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    if is_postcard(&from) { Ok(T::default()) } else { T::deserialize(from) }
}

/// The body of a struct's `serialize`, which leaves out the fields after the `;` that end it with their defaults.
/// It must name all the fields, in their order.
#[macro_export]
macro_rules! without_last_defaults {
    ($value:ident, $to:ident, $type:ident { $($kept:ident),*; $($added:ident),* }) => {{
        use serde::ser::SerializeStruct;
        let $type { $($kept,)* $($added),* } = $value;
        let are_set = [$(!$crate::encoding::is_default($added)),*];
        let mut added = 0..are_set.iter().rposition(|&it| it).map_or(0, |last| last + 1);
        let count = [$(stringify!($kept)),*].len() + added.len();
        let mut fields = $to.serialize_struct(stringify!($type), count)?;
        $(fields.serialize_field(stringify!($kept), $kept)?;)*
        $(if added.next().is_some() {
            fields.serialize_field(stringify!($added), $added)?;
        })*
        fields.end()
    }};
}
pub use without_last_defaults;

pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Before {
        Put { size: u64 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum After {
        Put {
            size: u64,
            #[serde(default, deserialize_with = "added")]
            owner: String,
        },
        Clear,
    }

    #[test]
    fn a_grown_type_reads_what_was_stored_before_in_either_format() {
        let before = [1, 300].map(|size| Before::Put { size }).into_iter().collect::<Vec<_>>();
        for bytes in [postcard::to_stdvec(&before).unwrap(), store(&before)] {
            let wanted = [1, 300].map(|size| After::Put { size, owner: String::new() });
            assert_eq!(load::<Vec<After>>(&bytes).unwrap(), wanted);
        }
    }

    #[test]
    fn an_unknown_field_or_variant_is_refused() {
        for after in [After::Put { size: 1, owner: "a".into() }, After::Clear] {
            assert!(load::<Before>(&store(&after)).is_err());
            assert_eq!(load(&store(&after)), Ok(after));
        }
    }
}
