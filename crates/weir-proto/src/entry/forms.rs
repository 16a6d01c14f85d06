//! How a generation is encoded.
//!
//! From log format 13 on it is a list of one item, which has its fields up to the last that is set.
//! Before that it was *flat*: a list of six fields or more, with the rare ones among the others.

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Generation, SpecialCases};
use crate::encoding::{is_postcard, without_last_defaults};

/// How many fields log formats 1 to 3 have.
const FIRST_FIELDS: usize = 6;

struct Fields<'a>(&'a Generation);

#[derive(Deserialize)]
#[serde(transparent)]
struct ReadFields(#[serde(with = "Generation")] Generation);

impl Serialize for Fields<'_> {
    #[rustfmt::skip]
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let generation = self.0;
        without_last_defaults!(generation, to, Generation {
            id, shape, state, holders;
            author, signature, dates, made_from, number, saved, read_by, fingerprint, rare
        })
    }
}

impl Serialize for Generation {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (Fields(self),).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Generation {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        match is_postcard(&from) {
            true => from.deserialize_tuple(FIRST_FIELDS, AnyForm),
            false => from.deserialize_seq(AnyForm),
        }
    }
}

struct AnyForm;

impl<'de> Visitor<'de> for AnyForm {
    type Value = Generation;

    fn expecting(&self, to: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        to.write_str("a generation")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Generation, A::Error> {
        match items.size_hint() {
            Some(1) => needed(&mut items).map(|ReadFields(generation)| generation),
            _ => flat(items),
        }
    }
}

fn flat<'de, A: SeqAccess<'de>>(mut fields: A) -> Result<Generation, A::Error> {
    let mut generation = Generation::growing(needed(&mut fields)?, needed(&mut fields)?, None);
    let mut rare = SpecialCases::default();
    generation.state = needed(&mut fields)?;
    generation.holders = needed(&mut fields)?;
    generation.read_by = needed(&mut fields)?;
    generation.saved = needed(&mut fields)?;
    generation.author = next(&mut fields)?;
    rare.twins = next(&mut fields)?;
    rare.joiners = next(&mut fields)?;
    generation.signature = next(&mut fields)?;
    rare.outdated = next(&mut fields)?;
    rare.owed_at = next(&mut fields)?;
    rare.former = next(&mut fields)?;
    rare.brought = next(&mut fields)?;
    let _lost_inputs: Vec<u64> = next(&mut fields)?;
    generation.number = next(&mut fields)?;
    rare.behind = next(&mut fields)?;
    rare.predates_keep = next(&mut fields)?;
    rare.left_in = next(&mut fields)?;
    generation.made_from = next(&mut fields)?;
    rare.has_moved = next(&mut fields)?;
    rare.touch = next(&mut fields)?;
    generation.fingerprint = next(&mut fields)?;
    rare.start_bytes = next(&mut fields)?;
    rare.past_paths = next(&mut fields)?;
    rare.incomplete = next(&mut fields)?;
    rare.is_left_out = next(&mut fields)?;
    rare.restored_for = next(&mut fields)?;
    rare.stowed = next(&mut fields)?;
    generation.dates = next(&mut fields)?;
    Ok(Generation { rare: rare.into(), ..generation })
}

fn needed<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(from: &mut A) -> Result<T, A::Error> {
    from.next_element()?.ok_or_else(|| A::Error::custom("a generation lacks a field"))
}

fn next<'de, A: SeqAccess<'de>, T: Deserialize<'de> + Default>(
    from: &mut A,
) -> Result<T, A::Error> {
    Ok(from.next_element()?.unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use serde::de::IgnoredAny;

    use super::*;
    use crate::encoding::{load, store};
    use crate::{GenId, Incarnation, MadeFrom, NodeId, Shape};

    type Change = fn(&mut Generation);

    const ID: GenId = GenId { home: Incarnation::new(NodeId(1), 2), serial: 3 };

    #[test]
    fn a_generation_is_encoded_up_to_its_last_field_that_is_set() {
        let mut generation = Generation::growing(ID, Shape::default(), None);
        let changes: [(usize, Change); 6] = [
            (4, |it| it.rare.twins.clear()),
            (7, |it| it.dates.named_at = 8),
            (8, |it| it.made_from = vec![MadeFrom::new(b"a", b"b", it.id)]),
            (10, |it| it.saved = true),
            (13, |it| it.rare.is_left_out = true),
            (13, |it| it.rare.behind = vec![it.clone()]),
        ];
        for (fields, change) in changes {
            change(&mut generation);
            let bytes = store(&generation);
            assert_eq!(load(&bytes), Ok(generation.clone()));
            assert_eq!(load::<(Vec<IgnoredAny>,)>(&bytes).unwrap().0.len(), fields);
        }
    }

    #[test]
    fn every_field_of_a_flat_generation_is_read_from_its_place() {
        let mut wanted = Generation::growing(ID, Shape::default(), None);
        (wanted.holders, wanted.read_by) = (vec![ID.home], vec!["step".into()]);
        let (plain, other) = (wanted.clone(), GenId { serial: 4, ..ID });
        let first = (ID, (false, None::<u64>), &plain.state, &plain.holders, &plain.read_by, false);
        assert_eq!(load(&postcard::to_stdvec(&first).unwrap()), Ok(plain.clone()));
        assert_eq!(load(&store(&first)), Ok(plain.clone()));

        (wanted.number, wanted.dates.named_at) = (5, 6);
        wanted.made_from = vec![MadeFrom::new(b"a", b"b", ID)];
        let rare = &mut *wanted.rare;
        (rare.twins, rare.outdated, rare.past_paths) = (vec![ID], vec![other], vec![7]);
        (rare.brought, rare.behind) = (vec![plain.clone()], vec![plain.clone(); 2]);
        (rare.left_in, rare.start_bytes, rare.has_moved) = (8, 9, true);
        let (nil, empty) = ((), [(); 0]);
        // An array's header is one byte up to 15 items, and each half is that long.
        let halves = [
            store(&(
                ID,
                first.1,
                first.2,
                first.3,
                first.4,
                false,
                nil,
                [ID],
                empty,
                nil,
                [other],
                nil,
                nil,
                [first],
                [1],
            )),
            store(&(
                5,
                [first; 2],
                false,
                8,
                &wanted.made_from,
                true,
                nil,
                nil,
                9,
                [7],
                nil,
                false,
                nil,
                nil,
                wanted.dates,
            )),
        ];
        let flat = [&halves[0][..2], &[0xdc, 0, 30], &halves[0][3..], &halves[1][3..]].concat();
        assert_eq!(load(&flat), Ok(wanted));
    }
}
