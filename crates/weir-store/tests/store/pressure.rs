//! What happens as memory, and then the disk, fill up.

use std::sync::Arc;

use tokio::task::JoinSet;
use weir_store::Shortage;

use super::*;

/// Appends until `blob`'s class has had its share.
async fn fill(store: &Store, blob: &Blob) {
    loop {
        // Bytes on their way to disk count twice for a moment.
        tokio::time::sleep(Duration::from_millis(100)).await;
        if store.room_bytes(blob.class()) < MIB / 2 {
            return;
        }
        while store.room_bytes(blob.class()) >= MIB / 2 {
            let appended = tokio::time::timeout(Duration::from_secs(10), append(blob, MIB / 4));
            assert!(appended.await.is_ok(), "{:?} stalled: {:?}", blob.class(), store.usage());
        }
    }
}

#[tokio::test]
async fn small_files_do_not_cost_a_block_each() {
    let (store, dir) = open(32, 1024);
    for serial in 0..50_000 {
        let blob = store.create(id(serial), HOME);
        append(&blob, 100).await;
        append(&blob, 100).await;
        blob.seal();
    }
    assert!(store.usage().kept_memory_bytes <= 50_000 * 256);
    assert_eq!(bytes_on_disk(dir.path()), 0);

    // The same memory then serves a large file.
    (0..50_000).for_each(|serial| store.discard(id(serial)));
    append(&store.create(id(0), HOME), 20 * MIB).await;
    assert_eq!(store.usage().disk_written_bytes, 0);
}

#[tokio::test]
async fn ten_thousand_files_grow_at_once_in_little_memory() {
    let (store, _dir) = open(32, 1024);
    let blobs: Vec<_> = (0..10_000).map(|serial| store.create(id(serial), HOME)).collect();
    for _ in 0..20 {
        for blob in &blobs {
            append(blob, 1500).await;
        }
    }
    for blob in &blobs {
        assert_holds_pattern(blob, 30_000).await;
    }
}

#[tokio::test]
async fn files_that_are_freed_in_time_never_reach_the_disk() {
    let (store, dir) = open(32, 1024);
    let cached = store.create(id(1000), Class::Cache);
    for serial in 0..60 {
        append(&store.create(id(serial), HOME), 3 * MIB + 17).await;
        append(&cached, 2 * MIB).await;
        store.discard(id(serial.wrapping_sub(3)));
    }
    assert_eq!((store.usage().disk_written_bytes, bytes_on_disk(dir.path())), (0, 0));
    for run in cached.present(0..u64::MAX) {
        if let Some(slice) = cached.try_read(run.start, 1000).unwrap().first() {
            assert_eq!(slice[..], pattern(1000, run.start, slice.len() as u64));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn many_writers_and_readers_share_little_memory() {
    let (store, dir) = open(16, 1024);
    let mut tasks = JoinSet::new();
    for serial in 0..24 {
        let blob = store.create(id(serial), HOME);
        tasks.spawn(async move {
            let call = [MIB, 65_536, 300_001][serial as usize % 3];
            let calls = 12 * MIB / call;
            for _ in 0..calls {
                append(&blob, call).await;
            }
            blob.seal();
            tokio::join!(assert_holds_pattern(&blob, calls * call), contents(&blob));
        });
    }
    tasks.join_all().await;
    assert!(bytes_on_disk(dir.path()) > 250 * MIB);

    (0..24).step_by(2).for_each(|serial| store.discard(id(serial)));
    eventually("half of the space back", || bytes_on_disk(dir.path()) < 150 * MIB).await;
    (0..24).for_each(|serial| store.discard(id(serial)));
    eventually("all of the space back", || bytes_on_disk(dir.path()) == 0).await;
}

#[tokio::test]
async fn what_has_been_read_is_spilled_before_what_is_about_to_be() {
    let (store, _dir) = open(64, 1024);
    let (read, next) = (store.create(id(0), HOME), store.create(id(1), HOME));
    append(&read, 40 * MIB).await;
    contents(&read).await;
    append(&next, 30 * MIB).await;
    assert!((0..30).all(|at| next.try_read(at * MIB, MIB as usize).is_ok()));
    assert!(read.try_read(0, 1).is_err());
}

#[tokio::test]
async fn a_reader_in_order_finds_its_next_bytes_loaded() {
    let (store, _dir) = open(64, 1024);
    let blob = store.create(id(0), HOME);
    append(&blob, 16 * MIB).await;
    blob.seal();
    store.persist_all().await.unwrap();
    assert!(blob.try_read(4 * MIB, 1).is_err());
    blob.read(0, 4096).await.unwrap();
    eventually("read-ahead", || blob.try_read(4 * MIB, 1).is_ok()).await;
}

#[tokio::test]
async fn a_reader_that_is_behind_finds_its_next_files_loaded() {
    let (store, _dir) = open(64, 1024);
    let blobs: Vec<_> = (0..10).map(|serial| store.create(id(serial), HOME)).collect();
    for blob in &blobs {
        append(blob, MIB / 2).await;
        blob.seal();
    }
    store.persist_all().await.unwrap();
    assert_holds_pattern(&blobs[2], MIB / 2).await;
    eventually("three more files", || store.usage().disk_read_bytes >= 2 * MIB).await;
    assert!(blobs[1].try_read(0, 1).is_err() && blobs[6].try_read(0, 1).is_err());
    eventually("the third", || blobs[5].try_read(0, 1).is_ok()).await;
}

#[tokio::test]
async fn freed_disk_space_is_written_again_and_the_rest_is_given_back() {
    let (store, dir) = open(16, 4096);
    let (mut live, mut longest_bytes) = (std::collections::VecDeque::new(), 0);
    for serial in 0..200 {
        live.push_back(store.create(id(serial), HOME));
        append(&live[live.len() - 1], MIB).await;
        if live.len() > 40 {
            assert_holds_pattern(&live.pop_front().unwrap(), MIB).await;
            store.discard(id(serial - 40));
        }
        let files = dir.path().read_dir().unwrap().filter_map(|file| file.ok()?.metadata().ok());
        longest_bytes = longest_bytes.max(files.map(|file| file.len()).sum());
    }
    assert!(longest_bytes < store.usage().disk_written_bytes * 3 / 4, "{longest_bytes}");
    live.into_iter().for_each(|blob| store.discard(blob.id()));
    eventually("an empty disk", || bytes_on_disk(dir.path()) == 0).await;
    eventually("the allowance to be whole", || store.usage().spill_bytes == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_writers_are_listed_and_resume_in_order() {
    let (store, _dir) = open(16, 20);
    let hog = store.create(id(0), HOME);
    fill(&store, &hog).await;
    let writer = |serial| {
        let blob = store.create(id(serial), HOME);
        tokio::spawn(async move { append(&blob, MIB).await })
    };
    let mut writers = Vec::new();
    for serial in 1..=4 {
        writers.push(writer(serial));
        eventually("a stall", || store.usage().stalls.len() == serial as usize).await;
    }
    let stalls = store.usage().stalls;
    assert!((1..).zip(&stalls).all(|(serial, stall)| stall.generation == id(serial)));
    assert!(stalls.iter().all(|stall| stall.lacks == Shortage::Room));
    assert!(store.create(id(9), HOME).write(0, b"x").is_err(), "a newcomer passed the queue");
    assert_holds_pattern(&hog, hog.len()).await;

    // The first gives up, and there is room for exactly one more.
    writers.remove(0).abort();
    eventually("the first to leave", || store.usage().stalls.len() == 3).await;
    hog.truncate(hog.len() - MIB).await.unwrap();
    writers.remove(0).await.unwrap();
    assert_eq!(store.usage().stalls.len(), 2);

    store.discard(id(0));
    drop(hog);
    for writer in writers {
        writer.await.unwrap();
    }
    assert!(store.get(id(1)).unwrap().is_empty());
}

#[tokio::test]
async fn repairs_and_overdue_copies_borrow_room_and_every_later_step_keeps_some() {
    for borrower in [Class::Repair, Class::Overdue { rank: 0 }] {
        let (store, _dir) = open(104, 0);
        store.set_ranks(weir_store::Ranks { last_writer: 4, has_later: false });
        fill(&store, &store.create(id(9), Class::Second { rank: 0 })).await;
        let later = (1..=4).map(|rank| (Class::Second { rank }, 3 * MIB));
        for (serial, (class, least)) in (0..).zip([(borrower, 20 * MIB)].into_iter().chain(later)) {
            let blob = store.create(id(serial), class);
            fill(&store, &blob).await;
            assert!(blob.len() >= least, "{class:?} had room for {} bytes", blob.len());
        }
    }
}

#[tokio::test]
async fn each_class_leaves_room_for_those_that_drain_it() {
    for spill_mib in [0, 100] {
        let (store, dir) = open(64, spill_mib);
        store.set_ranks(weir_store::Ranks { last_writer: 2, has_later: false });
        let classes = (0..=2).flat_map(|rank| [Class::Home { rank }, Class::Second { rank }]);
        let mut blobs: Vec<Arc<Blob>> = Vec::new();
        for (serial, class) in (0..).zip(classes.chain([Class::Repair])) {
            let blob = store.create(id(serial), class);
            fill(&store, &blob).await;
            let least = if matches!(class, Class::Home { .. }) { 8 * MIB } else { MIB };
            assert!(blob.len() >= least, "{class:?} had room for {} bytes", blob.len());
            blobs.push(blob);
        }
        append(&store.create(id(99), Class::Cache), 20 * MIB).await;
        for blob in &blobs {
            assert_holds_pattern(blob, blob.len()).await;
        }
        assert!(store.usage().spill_bytes <= spill_mib * MIB);
        assert!(bytes_on_disk(dir.path()) <= (spill_mib + 1) * MIB);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failing_disk_stalls_writers_until_it_recovers() {
    let (store, dir) = open(16, 1024);
    // New segments cannot be made while other files have their names.
    let squatters: Vec<_> = (0..200).map(|n| dir.path().join(format!("{n:08}.segment"))).collect();
    squatters.iter().for_each(|path| std::fs::create_dir(path).unwrap());
    let blob = store.create(id(0), HOME);
    let writer = tokio::spawn({
        let blob = blob.clone();
        async move { append(&blob, 40 * MIB).await }
    });
    let is_stalled = || store.usage().disk_error.is_some() && !store.usage().stalls.is_empty();
    eventually("a stall with its cause", is_stalled).await;
    assert_eq!(blob.read(0, 9).await.unwrap()[0][..], pattern(0, 0, 9));

    squatters.iter().for_each(|path| std::fs::remove_dir(path).unwrap());
    writer.await.unwrap();
    assert_holds_pattern(&blob, 40 * MIB).await;
    assert_eq!(store.usage().disk_error, None);
}

#[tokio::test]
async fn a_disk_that_refuses_a_copy_which_it_must_take_is_named_until_it_recovers() {
    let (store, dir) = open(16, 1024);
    let squatters: Vec<_> = (0..200).map(|n| dir.path().join(format!("{n:08}.segment"))).collect();
    squatters.iter().for_each(|path| std::fs::create_dir(path).unwrap());
    let blob = store.create(id(0), HOME);
    append(&blob, 200).await;
    blob.seal();
    assert!(store.save(id(0), u64::MAX).await.is_err());
    assert!(store.usage().disk_error.is_some());
    squatters.iter().for_each(|path| std::fs::remove_dir(path).unwrap());
    store.save(id(0), u64::MAX).await.unwrap();
    eventually("a sound disk", || store.usage().disk_error.is_none()).await;
}

#[tokio::test]
async fn the_records_of_spilled_bytes_count_against_the_cap() {
    let (store, _dir) = open(32, 1024);
    let blob = store.create(id(0), HOME);
    // No two of these can be merged, so each is an extent with a page of its own.
    for at in 0..135_000 {
        blob.write_all(at * 8192, &[1; 2100]).await.unwrap();
    }
    blob.seal();
    store.persist_all().await.unwrap();
    eventually("memory withheld", || store.usage().memory_bytes >= MIB).await;
    store.discard(id(0));
    drop(blob);
    eventually("memory returned", || store.usage().memory_bytes < MIB).await;
}

#[tokio::test]
async fn files_that_stay_are_spilled_before_those_of_a_step_whose_files_get_freed() {
    let (store, _dir) = open(64, 1024);
    let result = store.create(id(0), Class::Second { rank: 1 });
    append(&result, 40 * MIB).await;
    let first = store.create(id(1), HOME);
    first.seal();
    tokio::time::sleep(Duration::from_secs(1)).await;
    store.discard(id(1));

    let chunk = store.create(id(2), HOME);
    append(&chunk, 30 * MIB).await;
    assert!((0..30).all(|at| chunk.try_read(at * MIB, MIB as usize).is_ok()));
    assert!(store.usage().disk_written_bytes > 0);
}

#[tokio::test]
async fn files_that_get_freed_may_fill_memory_before_any_is_spilled() {
    let (store, _dir) = open(64, 1024);
    let first = store.create(id(0), HOME);
    first.seal();
    // Files of this step now count as short-lived for several seconds.
    tokio::time::sleep(Duration::from_secs(3)).await;
    store.discard(id(0));

    let (chunk, bytes) = (store.create(id(1), HOME), pattern(1, 0, 57 * MIB));
    chunk.write_all(0, &bytes).await.unwrap();
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert_eq!(store.usage().disk_written_bytes, 0);
    append(&chunk, 20 * MIB).await;
    assert_holds_pattern(&chunk, 77 * MIB).await;
}

#[tokio::test]
async fn waiting_writes_leave_the_heap_and_come_back_whole() {
    let (store, dir) = open(16, 0);
    let held: Vec<_> = (0..40).map(|seed| store.hold(&pattern(seed, 0, MIB - seed))).collect();
    assert_eq!(held.iter().filter_map(|held| held.in_memory()).count(), 4);
    for (seed, held) in (0..).zip(held) {
        assert!(held.with(|bytes| bytes == pattern(seed, 0, MIB - seed)).await.unwrap());
    }
    assert!(store.hold(&pattern(0, 0, MIB)).in_memory().is_some());
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}
