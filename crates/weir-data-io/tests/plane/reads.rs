//! What readers get, and what it costs to get it to them.

use std::sync::Arc;

use futures_util::future::join_all;
use tokio::join;
use weir_core::{Failure, Fate, Shape};
use weir_data_io::{ReadError, Source};

use crate::rig::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_followed_file_crosses_the_network_once() {
    for encryption in [false, true] {
        let (rig, bytes) = (Rig::with(&[(128, 0); 4], encryption).await, noise(30 * MIB + 7));
        let writing = rig.create(0, STREAMED);
        let reading = rig.follow(2, &writing);
        reading.ready().await;
        let write = async {
            pour(&writing, 0, &bytes).await;
            rig.commit(&writing).await
        };
        assert_eq!(join!(write, verify(&reading, 0, &bytes)), (2, Ok(())));
        assert!(rig.sent_bytes() < bytes.len() * 101 / 100, "{}", rig.sent_bytes());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_second_copy_moves_to_a_late_reader() {
    let (rig, bytes) = (Rig::new(4).await, noise(20 * MIB));
    let writing = rig.create(0, STREAMED);
    pour(&writing, 0, &bytes[..MIB]).await;
    rig.sync_unraced(&writing).await;
    let late = rig.bystander(writing.seconds()[0].unwrap().node().0.into());
    let reading = rig.follow(late, &writing);
    reading.ready().await;
    pour(&writing, MIB, &bytes).await;
    assert_eq!(rig.commit(&writing).await, late);
    verify(&reading, 0, &bytes).await.unwrap();
    assert!(rig.sent_bytes() < bytes.len() + 2 * MIB);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn only_a_commit_ends_a_read_and_a_hole_is_never_passed() {
    let rig = Rig::new(3).await;
    let writing = rig.create(0, STREAMED);
    let readings = [0, 1, 2].map(|node| rig.follow(node, &writing));
    writing.try_write(0, b"abc").unwrap();
    writing.try_write(5, b"fg").unwrap();
    for reading in &readings {
        assert_eq!(soon(reading.read_vec(0, 99, true)).await.unwrap(), b"abc");
        join!(
            stays_blocked(reading.read_vec(0, 4, false)),
            stays_blocked(reading.read_vec(5, 1, true))
        );
    }
    writing.try_write(3, b"de").unwrap();
    writing.seal().await.unwrap();
    for reading in &readings {
        assert_eq!(soon(reading.read_vec(2, 5, false)).await.unwrap(), b"cdefg");
        join!(
            stays_blocked(reading.read_vec(7, 1, true)),
            stays_blocked(reading.read_vec(0, 8, false))
        );
    }
    rig.commit(&writing).await;
    for reading in &readings {
        verify(reading, 0, b"abcdefg").await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_declared_last_byte_and_an_unstreamed_file_wait_for_the_commit() {
    let rig = Rig::new(3).await;
    let declared = rig.create(0, Shape { declared_bytes: Some(4), ..STREAMED });
    let plain = rig.create(0, PLAIN);
    let readings = [&declared, &plain].map(|writing| rig.follow(1, writing));
    for writing in [&declared, &plain] {
        writing.try_write(0, b"abcd").unwrap();
        writing.seal().await.unwrap();
    }
    assert_eq!(soon(readings[0].read_vec(0, 9, true)).await.unwrap(), b"abc");
    join!(
        stays_blocked(readings[0].read_vec(3, 1, true)),
        stays_blocked(readings[0].read_vec(0, 4, false)),
        stays_blocked(readings[1].read_vec(0, 1, true)),
    );
    for (writing, reading) in [&declared, &plain].into_iter().zip(&readings) {
        rig.commit(writing).await;
        verify(reading, 0, b"abcd").await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_failure_reaches_every_reader_and_leaves_something_to_salvage() {
    let (rig, bytes) = (Rig::new(3).await, noise(3 * MIB));
    let writing = rig.create(0, STREAMED);
    let readings = [0, 1, 2].map(|node| rig.follow(node, &writing));
    pour(&writing, 0, &bytes).await;
    writing.sync().await.unwrap();
    let failure = Arc::new(Failure { cause: "killed".into(), at_ns: 0, safe_bytes: 0 });
    let fail = async {
        stays_blocked(readings[1].read_vec(3 << 20, 1, true)).await;
        rig.settle(writing.id(), &Fate::Failed(failure.clone()));
    };
    let (results, ()) = join!(join_all(readings.iter().map(|it| verify(it, 0, &bytes))), fail);
    assert_eq!(results, vec![Err(ReadError::Failed(failure.clone())); 3]);
    assert_eq!(readings[1].read_vec(0, 1, true).await, Err(ReadError::Failed(failure)));

    let second = writing.seconds()[0].unwrap();
    rig.crash(0);
    let source = Source::Failed { holders: vec![rig[0].me, second], stowed: None };
    let salvager = rig.bystander(second.node().0.into());
    verify(&rig[salvager].data.open(writing.id(), STREAMED, source), 0, &bytes).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_open_file_outlives_its_name_and_then_its_memory_is_freed() {
    let (rig, bytes) = (Rig::new(3).await, noise(20 * MIB));
    let (id, second) = rig.put(0, &bytes).await;
    let (sum, holders) = rig.book.lock().committed[&id].clone();
    let readings = [0, 1, 2].map(|node| rig.open(node, id));
    join_all(readings.iter().map(|reading| reading.ready())).await;
    rig.book.lock().committed.remove(&id);
    [0, second].iter().for_each(|&node| rig[node].data.discard(id));
    for reading in readings {
        verify(&reading, 0, &bytes).await.unwrap();
    }
    until(|| [0, second].iter().all(|&node| rig[node].store.usage().kept_memory_bytes == 0)).await;
    let late = rig[0].data.open(id, PLAIN, Source::Committed { sum, holders });
    assert_eq!(verify(&late, 0, &bytes).await, Err(ReadError::Gone));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_popular_file_costs_its_holders_a_few_sends() {
    let (rig, bytes) = (Rig::with(&[(32, 0); 40], false).await, noise(2 * MIB));
    let writing = rig.create(0, STREAMED);
    let followers: Vec<_> = (1..30).map(|node| rig.follow(node, &writing)).collect();
    let write = async {
        pour(&writing, 0, &bytes).await;
        rig.commit(&writing).await
    };
    let (second, results) =
        join!(write, join_all(followers.iter().map(|it| verify(it, 0, &bytes))));
    assert!(results.iter().all(Result::is_ok));
    drop(followers);
    for node in 30..40 {
        verify(&rig.open(node, writing.id()), 0, &bytes).await.unwrap();
    }
    for (index, node) in rig.nodes.iter().enumerate() {
        let sends = node.data.stats().sent_bytes as usize / bytes.len();
        assert!(sends <= 4, "node {index} sent it {sends} times; the second is {second}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn ten_thousand_open_files_share_a_few_connections() {
    let rig = Rig::new(3).await;
    let files: Vec<_> =
        (0..10_000).map(|index| (rig.create(0, STREAMED), noise(1 + index % 3000))).collect();
    let readings: Vec<_> = files.iter().map(|(writing, _)| rig.follow(1, writing)).collect();
    let tasks = tokio::runtime::Handle::current().metrics().num_alive_tasks();
    files.iter().for_each(|(writing, bytes)| writing.try_write(0, bytes).unwrap());
    assert_eq!(rig[0].data.growing().len(), files.len());
    join_all(files.iter().map(|(writing, _)| rig.commit(writing))).await;
    for (reading, (_, bytes)) in readings.iter().zip(&files) {
        verify(reading, 0, bytes).await.unwrap();
    }
    assert!(rig[0].data.stats().links <= 12 && tasks < 100);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn files_larger_than_memory_are_read_through_spill_and_eviction() {
    let (rig, bytes) = (Rig::with(&[(32, 1024); 3], false).await, noise(100 * MIB));
    let writing = rig.create(0, STREAMED);
    let readings = [0, 1, 2].map(|node| rig.follow(node, &writing));
    let write = async {
        pour(&writing, 0, &bytes).await;
        rig.commit(&writing).await
    };
    let (_, results) = join!(write, join_all(readings.iter().map(|it| verify(it, 0, &bytes))));
    assert!(results.iter().all(Result::is_ok));
    for reading in &readings {
        for _ in 0..100 {
            let (offset, len) = (fastrand::usize(..bytes.len()), fastrand::usize(..3 * MIB));
            let got = soon(reading.read_vec(offset as u64, len, false)).await.unwrap();
            assert!(got == bytes[offset..bytes.len().min(offset + len)]);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_reader_that_lags_behind_one_writer_gets_its_second_copies() {
    let (rig, bytes) = (Rig::new(6).await, noise(MIB));
    // A home hears of a read only when the reader lacks the file, and needs to hear of two.
    let mut misses = [0; 6];
    for _ in 0..12 {
        for reader in [2, 3, 4] {
            let writing = rig.create(0, STREAMED);
            writing.set_series(reader as u64);
            pour(&writing, 0, &bytes).await;
            misses[reader] += usize::from(rig.commit(&writing).await != reader);
            assert!(misses[reader] <= 2, "{misses:?}");
            verify(&rig.open(reader, writing.id()), 0, &bytes).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_copy_that_is_only_for_safety_keeps_away_from_readers() {
    let (rig, bytes) = (Rig::new(4).await, noise(MIB));
    for reader in [1, 2] {
        rig.follow(reader, &rig.create(0, STREAMED)).ready().await;
    }
    for _ in 0..4 {
        let writing = rig.create(0, PLAIN);
        let _here = rig.follow(0, &writing);
        pour(&writing, 0, &bytes).await;
        assert!(writing.seconds()[0].is_some(), "it waits for no other reader");
        assert_eq!(rig.commit(&writing).await, 3);
    }
}
