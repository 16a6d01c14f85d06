//! A copy that shares its original's memory.

use crate::*;

async fn share(from: &Blob, to: &Blob) {
    while let slices @ [_, ..] = &from.read(to.len(), usize::MAX).await.unwrap()[..] {
        slices.iter().for_each(|slice| to.share(to.len(), slice).unwrap());
    }
}

#[tokio::test]
async fn it_takes_no_memory_and_neither_sees_the_others_changes() {
    let (store, _dir) = open(32, 0);
    let (old, new) = (store.create(id(1), HOME), store.create(id(2), HOME));
    append(&old, 5 * MIB + 7).await;
    let (sum, used) = (old.seal(), store.usage().memory_bytes);
    share(&old, &new).await;
    assert_eq!((new.seal(), store.usage().memory_bytes), (sum, used));

    new.write(100, b"changed").unwrap();
    assert_holds_pattern(&old, 5 * MIB + 7).await;
    let mut expected = contents(&old).await;
    expected[100..107].copy_from_slice(b"changed");
    old.write(2 * MIB, b"mended").unwrap();
    store.discard(id(1));
    drop(old);
    append(&store.create(id(3), HOME), 10 * MIB).await;
    assert!(contents(&new).await == expected);
    assert_eq!(new.seal().crc, weir_store::crc(&expected));
}

#[tokio::test]
async fn both_survive_being_spilled() {
    let (store, _dir) = open(16, 200);
    let (old, new) = (store.create(id(1), HOME), store.create(id(2), HOME));
    append(&old, 5 * MIB).await;
    share(&old, &new).await;
    append(&store.create(id(3), HOME), 60 * MIB).await;
    for blob in [old, new] {
        assert!(contents(&blob).await == pattern(1, 0, 5 * MIB));
    }
}
