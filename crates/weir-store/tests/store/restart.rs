//! Copies that are saved and found again, and a folder that has been damaged in between.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use weir_core::Sum;

use super::*;

const SIZES: [u64; 6] = [0, 1, 700, 4096, 70_000, 9 * MIB + 5];

/// A folder with a copy of each size, saved although the allowance is 0.
async fn saved() -> (TempDir, Vec<(GenId, Sum)>) {
    let (store, dir) = open(32, 0);
    let mut copies = Vec::new();
    for (serial, len) in (0..).zip(SIZES) {
        let blob = store.create(id(serial), HOME);
        append(&blob, len).await;
        copies.push((blob.id(), blob.seal()));
    }
    append(&store.create(id(100), HOME), 10).await;
    store.create(id(101), Class::Cache).seal();
    store.persist_all().await.unwrap();
    (dir, copies)
}

fn reopen(dir: &TempDir) -> std::io::Result<(Store, Vec<(GenId, Sum)>)> {
    Store::open(dir.path(), 16 * MIB, 0)
}

fn files(dir: &TempDir) -> Vec<PathBuf> {
    dir.path().read_dir().unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn patch(path: &Path, offset: u64, bytes: &[u8]) {
    OpenOptions::new().write(true).open(path).unwrap().write_all_at(bytes, offset).unwrap();
}

#[tokio::test]
async fn whole_copies_come_back_until_they_are_discarded() {
    let (dir, mut copies) = saved().await;
    assert!(files(&dir).iter().all(|path| path.metadata().unwrap().mode() & 0o777 == 0o600));
    while let Some(&(last, _)) = copies.last() {
        let (store, found) = reopen(&dir).unwrap();
        assert_eq!(found, copies);
        for (id, sum) in found {
            assert_holds_pattern(&store.get(id).unwrap(), sum.bytes).await;
        }
        store.discard(last);
        copies.pop();
    }
    assert_eq!(reopen(&dir).unwrap().1, []);
    assert_eq!(files(&dir), [dir.path().join("index")]);
}

#[tokio::test]
async fn what_was_spilled_but_not_saved_is_cleared() {
    let (store, dir) = open(16, 100);
    append(&store.create(id(0), HOME), 30 * MIB).await;
    drop(store);
    assert!(bytes_on_disk(dir.path()) > 0);
    assert_eq!(reopen(&dir).unwrap().1, []);
    assert_eq!(bytes_on_disk(dir.path()), 0);
}

#[tokio::test]
async fn an_unknown_format_is_refused_by_name_and_nothing_is_lost() {
    let (dir, copies) = saved().await;
    for path in files(&dir) {
        patch(&path, 8, &[99]);
        let message = reopen(&dir).err().unwrap().to_string();
        assert!(message.contains("format 99") && message.contains(path.to_str().unwrap()));
        patch(&path, 8, &[1]);
    }
    assert_eq!(reopen(&dir).unwrap().1, copies);
}

/// Every copy that is found reads back right, or with an error. Returns how many were right.
async fn count_intact(dir: &TempDir) -> usize {
    let (store, found) = reopen(dir).unwrap();
    let mut intact = 0;
    'copies: for (id, sum) in found {
        assert_eq!(sum.bytes, SIZES[id.serial as usize]);
        for offset in (0..sum.bytes).step_by(MIB as usize) {
            let read = store.get(id).unwrap().read(offset, MIB as usize).await;
            let Ok(slices) = read else { continue 'copies };
            let bytes: Vec<u8> = slices.iter().flat_map(|slice| slice.to_vec()).collect();
            assert!(bytes == pattern(id.serial, offset, MIB.min(sum.bytes - offset)));
        }
        intact += 1;
    }
    intact
}

#[tokio::test]
async fn damage_is_reported_and_never_served() {
    let damages: [fn(&Path, u64); 3] = [
        |path, len| patch(path, len / 2, b"rot"),
        |path, len| OpenOptions::new().write(true).open(path).unwrap().set_len(len / 2).unwrap(),
        |path, _| fs::remove_file(path).unwrap(),
    ];
    for damage in damages {
        for hits_index in [true, false] {
            let (dir, _) = saved().await;
            for path in files(&dir).iter().filter(|path| path.ends_with("index") == hits_index) {
                damage(path, path.metadata().unwrap().len());
            }
            assert!(count_intact(&dir).await < SIZES.len());
        }
    }
}

#[tokio::test]
async fn a_stale_index_never_yields_other_bytes() {
    let (dir, copies) = saved().await;
    let index = fs::read(dir.path().join("index")).unwrap();
    let (store, _) = reopen(&dir).unwrap();
    copies.iter().for_each(|&(id, _)| store.discard(id));
    drop(store);

    // Other bytes come to lie in files of the same names.
    let (store, _) = reopen(&dir).unwrap();
    let other = store.create(id(50), HOME);
    append(&other, 10 * MIB).await;
    other.seal();
    store.persist_all().await.unwrap();
    drop((store, other));
    fs::write(dir.path().join("index"), index).unwrap();
    assert_eq!(count_intact(&dir).await, 1, "only the empty file is left");
}

#[tokio::test]
async fn a_copy_that_the_index_could_not_strike_is_not_found_again() {
    let (dir, mut copies) = saved().await;
    let (index, gone) = (dir.path().join("index"), copies.remove(4).0);
    let unstruck = fs::read(&index).unwrap();
    reopen(&dir).unwrap().0.discard(gone);
    fs::write(&index, unstruck).unwrap();
    assert_eq!(reopen(&dir).unwrap().1, copies);
}

#[tokio::test]
async fn a_damaged_or_empty_index_does_not_keep_a_node_down() {
    let (dir, _) = saved().await;
    patch(&dir.path().join("index"), 0, b"rot");
    assert_eq!(count_intact(&dir).await, SIZES.len());
    fs::write(dir.path().join("index"), "").unwrap();
    assert_eq!(count_intact(&dir).await, 0);
}

#[tokio::test]
async fn what_is_whole_on_disk_is_found_after_a_crash() {
    let (store, dir) = open(16, 100);
    let spilled = store.create(id(0), HOME);
    append(&spilled, 3 * MIB).await;
    let sum = spilled.seal();
    let growing = store.create(id(1), HOME);
    contents(&spilled).await;
    while !spilled.is_saved() && growing.len() < 60 * MIB {
        append(&growing, MIB).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(spilled.is_saved(), "it is not due for a minute, but has been spilled");
    drop(store);
    let (store, found) = reopen(&dir).unwrap();
    assert_eq!(found, [(id(0), sum)]);
    assert_holds_pattern(&store.get(id(0)).unwrap(), sum.bytes).await;
}

#[tokio::test]
async fn copies_that_go_to_disk_stay_in_memory_and_take_no_more_room() {
    let (store, dir) = open(64, 100);
    let (mut copies, mut blobs) = (Vec::new(), Vec::new());
    for (serial, len) in (0..).zip(SIZES) {
        let blob = store.create(id(serial), HOME);
        while blob.len() < len {
            append(&blob, (len - blob.len()).min(7000)).await;
        }
        blob.hurry_to_disk();
        copies.push((blob.id(), blob.seal()));
        blobs.push(blob);
    }
    let room_bytes = store.room_bytes(HOME);
    eventually("every copy on disk", || blobs.iter().all(|blob| blob.is_saved())).await;
    for blob in &blobs {
        assert_holds_pattern(blob, blob.len()).await;
    }
    assert_eq!((store.usage().disk_read_bytes, store.usage().kept_memory_bytes), (0, 0));
    assert!(store.room_bytes(HOME) + MIB / 8 >= room_bytes);
    drop(store);
    assert_eq!(reopen(&dir).unwrap().1, copies);
    assert_eq!(count_intact(&dir).await, SIZES.len());
}

#[tokio::test]
async fn copies_go_to_disk_only_within_the_allowance() {
    let (store, _dir) = open(64, 4);
    let blobs = [0, 1].map(|serial| store.create(id(serial), HOME));
    for blob in &blobs {
        append(blob, 3 * MIB).await;
        blob.seal();
        store.save(blob.id(), 0).await.unwrap();
    }
    assert_eq!(blobs.each_ref().map(|blob| blob.is_saved()), [true, false]);
    assert!(store.usage().spill_bytes <= 4 * MIB);
}

#[tokio::test]
async fn the_index_does_not_grow_with_the_copies_that_have_gone() {
    let (store, dir) = open(32, 100);
    let kept = store.create(id(0), HOME);
    append(&kept, 700).await;
    let sum = kept.seal();
    for round in 1..=10 {
        let ids = (0..2000).map(|serial| id(round * 2000 + serial));
        ids.clone().for_each(|id| _ = store.create(id, HOME).seal());
        store.persist_all().await.unwrap();
        ids.for_each(|id| store.discard(id));
    }
    drop(store);
    assert!(dir.path().join("index").metadata().unwrap().len() < 100_000);
    assert_eq!(reopen(&dir).unwrap().1, [(id(0), sum)]);
}

#[tokio::test]
async fn a_bad_bit_in_a_records_length_costs_only_that_record() {
    let (dir, copies) = saved().await;
    let (index, first_length) = (dir.path().join("index"), 12);
    patch(&index, first_length, &[fs::read(&index).unwrap()[first_length as usize] ^ 1]);
    assert_eq!(reopen(&dir).unwrap().1, copies[1..]);
}
