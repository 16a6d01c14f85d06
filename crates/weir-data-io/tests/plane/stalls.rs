//! Nothing waits for a node that is slow, full or cut off, and readers do not starve each other.

use futures_util::future::join_all;
use tokio::join;
use weir_core::{NodeId, Racks};
use weir_data_io::{Gather, Source};

use crate::rig::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn readers_of_far_more_than_fits_fetch_each_byte_about_once() {
    for follows in [true, false] {
        // The reader's node has no room for second copies beside its 16 MiB of memory.
        let rig = Rig::with(&[(256, 1024), (256, 1024), (16, 0)], false).await;
        let (files, bytes) =
            (Vec::from_iter((0..200).map(|_| rig.create(0, STREAMED))), noise(MIB));
        rig.book.lock().members.pop();
        let write = async {
            for offset in (0..MIB).step_by(MIB / 16) {
                for writing in &files {
                    soon(writing.write(offset as u64, &bytes[offset..][..MIB / 16])).await.unwrap();
                }
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
            join_all(files.iter().map(|writing| rig.commit(writing))).await;
        };
        let read = |index: usize| {
            let reading =
                if follows { rig.follow(2, &files[index]) } else { rig.open(2, files[index].id()) };
            async move { soon(reading.read_vec(0, MIB, false)).await.unwrap() }
        };
        let got = if follows {
            join!(join_all((0..200).map(read)), write).0
        } else {
            write.await;
            join_all((0..200).map(read)).await
        };
        assert!(got.iter().all(|got| *got == bytes));
        let received = rig[2].data.stats().received_bytes as usize / MIB;
        assert!(received < 300, "{received} MiB came, for 200");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_frozen_reader_loses_the_copy_while_the_file_grows_and_still_reads_it() {
    let (rig, bytes) = (Rig::new(3).await, noise(40 * MIB));
    let writing = rig.create(0, STREAMED);
    let reading = rig.follow(1, &writing);
    reading.ready().await;
    rig[0].tap.freeze(true);
    pour(&writing, 0, &bytes).await;
    until(|| writing.seconds()[0] == Some(rig[2].me)).await;
    assert_eq!(rig.commit(&writing).await, 2);
    rig[0].tap.freeze(false);
    verify(&reading, 0, &bytes).await.unwrap();
    until(|| rig[1].store.usage().kept_memory_bytes == 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn second_copies_go_to_the_emptier_nodes() {
    let (rig, bytes) = (Rig::with(&[(256, 0), (64, 0), (64, 0), (64, 0)], false).await, noise(MIB));
    let ballast = rig.create(1, PLAIN);
    rig[1].data.discard(ballast.id());
    pour(&ballast, 0, &noise(40 * MIB)).await;
    for _ in 0..40 {
        assert_ne!(rig.put(0, &bytes).await.1, 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_small_sync_gets_past_a_copy_that_has_no_room() {
    let rig = Rig::with(&[(256, 0), (32, 0)], false).await;
    let (small, large, line) = (rig.create(0, PLAIN), rig.create(0, PLAIN), noise(16 << 10));
    soon(small.write(0, &noise(MIB))).await.unwrap();
    soon(large.write(0, &noise(MIB))).await.unwrap();
    rig.sync_unraced(&small).await;
    rig.sync_unraced(&large).await;
    // That leaves node 1 room for the line, but not for a whole frame.
    soon(large.write(MIB as u64, &noise(40 * MIB))).await.unwrap();
    // A shorter stall may be a frame's own, before it is missed.
    until(|| rig[1].store.stalls().iter().any(|it| it.waited.as_secs() > 0)).await;
    soon(small.write(MIB as u64, &line)).await.unwrap();
    soon(small.sync()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_copy_leaves_its_rack_even_if_a_reader_there_offers_to_keep_it() {
    let (rig, bytes) = (Rig::new(4).await, noise(MIB));
    let racks = (0..).map(NodeId).zip(["a", "a", "b", "c"].map(Some));
    rig.book.lock().racks = Racks::new(racks, |_| false);
    for _ in 0..6 {
        let writing = rig.create(0, STREAMED);
        let reading = rig.follow(1, &writing);
        reading.ready().await;
        pour(&writing, 0, &bytes).await;
        assert_ne!(rig.commit(&writing).await, 1);
        verify(&reading, 0, &bytes).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_copy_that_moves_to_a_reader_frees_the_old_one() {
    let (rig, bytes) = (Rig::new(3).await, noise(MIB));
    let writing = rig.create(0, STREAMED);
    pour(&writing, 0, &bytes).await;
    rig.sync_unraced(&writing).await;
    let old = usize::from(writing.seconds()[0].unwrap().node().0);
    let _reading = rig.follow(rig.bystander(old), &writing);
    until(|| rig[old].store.usage().kept_memory_bytes == 0).await;
    assert_eq!(rig.commit(&writing).await, rig.bystander(old));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_follower_that_cannot_reach_the_home_reads_through_another_node() {
    let (rig, bytes) = (Rig::new(3).await, noise(5 * MIB));
    let writing = rig.create(0, STREAMED);
    let dead_end = crate::wiretap::Wiretap::start(rig[0].tap.address.clone()).await;
    dead_end.freeze(true);
    rig[1].net.learn(NodeId(0), &dead_end.address);
    rig[0].net.learn(NodeId(1), &dead_end.address);
    let reading = rig.follow(1, &writing);
    pour(&writing, 0, &bytes).await;
    assert!(soon(reading.read_vec(0, bytes.len(), false)).await.unwrap() == bytes);
    assert_eq!(rig[1].data.troubles().unreachable, [NodeId(0)]);
    assert_eq!(rig.commit(&writing).await, 2);
    verify(&reading, 0, &bytes).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_gathered_file_arrives_while_it_grows_and_never_shows_old_bytes() {
    for is_rewritten in [false, true] {
        let (rig, mut bytes) = (Rig::new(3).await, noise(MIB));
        rig.book.lock().members.pop();
        let (writing, all) = (rig.create(0, PLAIN), Gather::first(u64::MAX));
        let gathering = rig[2].data.gather(writing.id(), PLAIN, Source::Growing, all);
        pour(&writing, 0, &bytes).await;
        until(|| gathering.cached_bytes() == MIB as u64).await;
        if is_rewritten {
            bytes[..3].copy_from_slice(b"new");
            writing.try_write(0, b"new").unwrap();
        }
        rig.commit(&writing).await;
        soon(gathering.gathered()).await;
        verify(&rig.open(2, writing.id()), 0, &bytes).await.unwrap();
        let received = rig[2].data.stats().received_bytes as usize / MIB;
        assert_eq!(received, 1 + usize::from(is_rewritten));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_gatherer_that_loses_the_second_copy_fills_a_cache_while_the_file_grows() {
    let (rig, bytes) = (Rig::with(&[(128, 1024); 3], false).await, noise(40 * MIB));
    let writing = rig.create(0, PLAIN);
    let all = Gather { offered_bytes: Some(u64::MAX), ..Gather::first(u64::MAX) };
    let gathering = rig[1].data.gather(writing.id(), PLAIN, Source::Growing, all);
    gathering.ready().await;
    rig[0].tap.freeze(true);
    pour(&writing, 0, &bytes).await;
    until(|| writing.seconds()[0] == Some(rig[2].me)).await;
    rig[0].tap.freeze(false);
    until(|| gathering.cached_bytes() == bytes.len() as u64).await;
    assert_eq!(rig.commit(&writing).await, 2);
    verify(&rig.open(1, writing.id()), 0, &bytes).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn gathered_bytes_that_a_writer_has_pushed_out_come_again() {
    let (rig, bytes) = (Rig::with(&[(128, 0), (128, 0), (32, 0)], false).await, noise(16 * MIB));
    rig.book.lock().members.pop();
    let writing = rig.create(0, PLAIN);
    let gather = |bytes| rig[2].data.gather(writing.id(), PLAIN, Source::Growing, bytes);
    let first = gather(Gather::first(15 * MIB as u64));
    pour(&writing, 0, &bytes).await;
    assert!(soon(first.filled()).await);
    let ballast = rig.create(2, PLAIN);
    rig[2].data.discard(ballast.id());
    pour(&ballast, 0, &noise(20 * MIB)).await;
    assert!(first.cached_bytes() < 15 * MIB as u64);
    drop(ballast);
    until(|| rig[2].store.usage().kept_memory_bytes < MIB as u64).await;
    let rest = gather(Gather::first(16 * MIB as u64));
    until(|| rest.cached_bytes() == bytes.len() as u64).await;
}
