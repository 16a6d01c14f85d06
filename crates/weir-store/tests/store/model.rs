//! Any sequence of calls leaves a blob like a plain `Vec`, whether or not it spills on the way.

use proptest::prelude::*;
use weir_store::{PIECE_BYTES, Slice, crc};

use super::*;

#[derive(Clone, Debug)]
enum Step {
    Append(u64),
    Write(u64, u64),
    Receive(u64, u64),
    Truncate(u64),
    /// Reads, and keeps the slices for a while.
    Read(u64, u64),
    Seal,
    /// Writes enough elsewhere to push the blob out of memory.
    Squeeze,
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    const PIECE: u64 = PIECE_BYTES as u64;
    let size =
        || prop_oneof![0..300u64, 0..20_000u64, 0..3 * PIECE, (0..4u64).prop_map(|n| n * PIECE)];
    prop_oneof![
        8 => size().prop_map(Step::Append),
        6 => (size(), size()).prop_map(|(offset, len)| Step::Write(offset, len)),
        3 => (size(), size()).prop_map(|(offset, len)| Step::Receive(offset, len)),
        1 => size().prop_map(Step::Truncate),
        5 => (size(), size()).prop_map(|(offset, len)| Step::Read(offset, len)),
        1 => Just(Step::Seal),
        3 => Just(Step::Squeeze),
        1 => Just(Step::Restart),
    ]
}

/// None is a hole.
#[derive(Default)]
struct Model(Vec<Option<u8>>);

impl Model {
    fn write(&mut self, offset: u64, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.0.resize(self.0.len().max(offset as usize + bytes.len()), None);
            self.0[offset as usize..]
                .iter_mut()
                .zip(bytes)
                .for_each(|(to, from)| *to = Some(*from));
        }
    }

    fn read(&self, offset: u64, len: u64) -> Vec<u8> {
        self.0.iter().skip(offset as usize).take(len as usize).map(|b| b.unwrap_or(0)).collect()
    }
}

async fn receive(blob: &Blob, mut offset: u64, mut bytes: &[u8]) {
    while !bytes.is_empty() {
        let Ok(mut buffer) = blob.buffer(offset, bytes.len()) else {
            blob.room(offset, bytes.len()).await.unwrap();
            continue;
        };
        let (now, later) = bytes.split_at(buffer.len());
        buffer.copy_from_slice(now);
        blob.publish(buffer, Some(crc(now))).await.unwrap();
        (offset, bytes) = (offset + now.len() as u64, later);
    }
}

async fn check(steps: Vec<Step>) {
    let (mut store, dir) = open(16, 1024);
    let (mut blob, mut model) = (store.create(id(0), HOME), Model::default());
    let mut held: Vec<(Slice, Vec<u8>)> = Vec::new();
    let filler = vec![7; 20 * MIB as usize];
    for (seed, step) in (0..).zip(steps) {
        match step {
            Step::Append(len) | Step::Write(_, len) | Step::Receive(_, len) => {
                let offset = match step {
                    Step::Write(offset, _) | Step::Receive(offset, _) => offset,
                    _ => blob.len(),
                };
                let bytes = pattern(seed, offset, len);
                match step {
                    Step::Receive(..) => receive(&blob, offset, &bytes).await,
                    _ => blob.write_all(offset, &bytes).await.unwrap(),
                }
                model.write(offset, &bytes);
            }
            Step::Truncate(len) => {
                blob.truncate(len).await.unwrap();
                model.0.resize(len as usize, None);
            }
            Step::Read(offset, len) => {
                let slices = blob.read(offset, len as usize).await.unwrap();
                let copies: Vec<_> = slices.iter().map(|slice| slice.to_vec()).collect();
                assert!(copies.concat() == model.read(offset, len));
                assert!(slices.iter().all(|slice| slice.crc() == crc(slice)));
                held = slices.into_iter().zip(copies).collect();
            }
            Step::Seal => assert_eq!(blob.seal().crc, crc(&model.read(0, u64::MAX))),
            Step::Squeeze => {
                // Reading the filler as it grows makes it the last thing to be spilled.
                let other = store.detached(id(1), HOME);
                for at in (0..filler.len()).step_by(MIB as usize) {
                    other.write_all(at as u64, &filler[at..][..MIB as usize]).await.unwrap();
                    let _ = other.try_read(0, 0);
                }
            }
            Step::Restart => {
                let sum = blob.seal();
                store.persist_all().await.unwrap();
                drop((store, blob));
                let copies;
                (store, copies) = Store::open(dir.path(), 16 * MIB, 1024 * MIB).unwrap();
                assert_eq!(copies, [(id(0), sum)]);
                blob = store.get(id(0)).unwrap();
                blob.make_home(0);
            }
        }
        let prefix = model.0.iter().take_while(|byte| byte.is_some()).count();
        assert_eq!((blob.len(), blob.prefix()), (model.0.len() as u64, prefix as u64));
        assert!(held.iter().all(|(slice, copy)| slice[..] == copy[..]), "a slice changed");
    }
    let whole = model.read(0, u64::MAX);
    assert!(contents(&blob).await == whole);
    assert_eq!(blob.seal().crc, crc(&whole));
    let present: u64 = blob.present(0..u64::MAX).iter().map(|run| run.end - run.start).sum();
    assert_eq!(present as usize, model.0.iter().flatten().count());

    drop((blob, held));
    store.discard(id(0));
    let is_empty = || {
        let usage = store.usage();
        (usage.memory_bytes, usage.kept_memory_bytes, usage.spill_bytes) == (0, 0, 0)
    };
    eventually("everything freed", is_empty).await;
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_blob_is_like_a_vec(steps in prop::collection::vec(step(), 0..50)) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
        runtime.unwrap().block_on(check(steps));
    }
}

#[tokio::test]
async fn a_huge_hole_costs_nothing_and_equals_its_zeros() {
    let (store, _dir) = open(16, 0);
    let (sparse, dense) = (store.create(id(0), HOME), store.create(id(1), HOME));
    sparse.write(5 * MIB, b"end").unwrap();
    dense.write_all(0, &contents(&sparse).await).await.unwrap();
    assert_eq!(sparse.seal(), dense.seal());

    let before = store.usage().kept_memory_bytes;
    sparse.write(1 << 60, b"far").unwrap();
    assert_eq!(sparse.seal().bytes, (1 << 60) + 3);
    assert!(store.usage().kept_memory_bytes - before < 1024);
}

#[tokio::test]
async fn a_gap_in_a_second_copy_is_absent_until_it_is_sealed() {
    let (store, _dir) = open(16, 0);
    let blob = store.create(id(0), Class::Second { rank: 0 });
    blob.write(0, b"ab").unwrap();
    blob.write(4, b"ef").unwrap();
    assert_eq!(contents(&blob).await, b"ab");
    blob.seal();
    assert_eq!(contents(&blob).await, b"ab\0\0ef");
}

#[tokio::test]
async fn bytes_that_fail_their_checksum_are_not_published() {
    let (store, _dir) = open(16, 0);
    let blob = store.create(id(0), Class::Repair);
    let mut buffer = blob.buffer(0, 4).unwrap();
    buffer.copy_from_slice(b"weir");
    assert!(blob.publish(buffer, Some(crc(b"wier"))).await.is_err());
    assert!(blob.is_empty());
}
