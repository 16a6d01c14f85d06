//! Nodes that die or fall silent, connections that break, and bytes that are damaged.

use std::os::unix::fs::FileExt;

use futures_util::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::join;
use weir_data_io::ReadError;
use weir_net::Lane;

use crate::rig::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_dead_or_silent_second_is_replaced() {
    for is_silent in [false, true] {
        let (rig, bytes) = (Rig::new(3).await, noise(10 * MIB));
        let writing = rig.create(0, STREAMED);
        pour(&writing, 0, &bytes[..MIB]).await;
        writing.sync().await.unwrap();
        let first = writing.seconds()[0].unwrap().node().0.into();
        if is_silent {
            rig[first].tap.freeze(true)
        } else {
            rig.crash(first)
        }
        pour(&writing, MIB, &bytes).await;
        let second = rig.commit(&writing).await;
        assert_eq!(second, rig.bystander(first));
        rig.crash(0);
        verify(&rig.open(second, writing.id()), 0, &bytes).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn broken_and_damaged_connections_only_prompt_a_reconnect() {
    let (rig, bytes) = (Rig::new(3).await, noise(24 * MIB));
    let writing = rig.create(0, STREAMED);
    let readings = [1, 2].map(|node| rig.follow(node, &writing));
    join_all(readings.iter().map(|reading| reading.ready())).await;
    let first = writing.seconds()[0].unwrap();
    // A rival could rightly overtake it while it reconnects. Were it given up, no sync would end.
    rig.book.lock().has_no_rivals = true;
    let write = async {
        for step in 0..6 {
            pour(&writing, step * 4 * MIB, &bytes[..(step + 1) * 4 * MIB]).await;
            soon(writing.sync()).await.unwrap();
            for node in &rig.nodes {
                if step % 2 == 0 { node.tap.flip_bits(1) } else { node.tap.cut() }
            }
        }
        rig.commit(&writing).await
    };
    let (second, results) = join!(write, join_all(readings.iter().map(|it| verify(it, 0, &bytes))));
    assert_eq!((rig[second].me, results), (first, vec![Ok(()); 2]));
    assert!(rig.nodes.iter().any(|node| node.data.stats().damaged > 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_reader_turns_to_the_other_holder() {
    for (is_silent, loses_home) in [(false, false), (false, true), (true, false), (true, true)] {
        let (rig, bytes) = (Rig::new(3).await, noise(20 * MIB));
        let (id, second) = rig.put(0, &bytes).await;
        let reading = rig.open(rig.bystander(second), id);
        assert!(reading.read_vec(0, MIB, false).await.unwrap() == bytes[..MIB]);
        let lost = if loses_home { 0 } else { second };
        if is_silent {
            rig[lost].tap.freeze(true)
        } else {
            rig.crash(lost)
        }
        verify(&reading, MIB, &bytes).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_long_read_takes_more_links_and_goes_on_when_only_those_fail() {
    for is_silent in [false, true] {
        let (rig, bytes) = (Rig::new(3).await, noise(48 * MIB));
        let (id, second) = rig.put(0, &bytes).await;
        rig.crash(second);
        rig.retire(second);
        let (tap, calls) = (&rig[0].tap, rig[0].tap.calls());
        tap.spare_next_call();
        let reading = rig.open(rig.bystander(second), id);
        for at in (0..16 * MIB).step_by(MIB) {
            assert!(reading.read_vec(at as u64, MIB, false).await.unwrap() == bytes[at..][..MIB]);
        }
        until(|| tap.calls() > calls + 1).await;
        if is_silent {
            tap.freeze(true)
        } else {
            tap.close()
        }
        verify(&reading, 16 * MIB, &bytes).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_deleted_file_that_is_open_outlives_either_holder() {
    for (is_silent, loses_home) in [(false, false), (false, true), (true, false), (true, true)] {
        let (rig, bytes) = (Rig::new(3).await, noise(20 * MIB));
        let (id, second) = rig.put(0, &bytes).await;
        let reading = rig.open(rig.bystander(second), id);
        assert!(reading.held().await);
        rig.book.lock().committed.remove(&id);
        [0, second].into_iter().for_each(|holder| rig[holder].data.discard(id));
        let (lost, left) = if loses_home { (0, second) } else { (second, 0) };
        if is_silent {
            rig[lost].tap.freeze(true)
        } else {
            rig.crash(lost)
        }
        verify(&reading, 0, &bytes).await.unwrap();
        drop(reading);
        until(|| rig[left].store.usage().kept_memory_bytes == 0).await;
    }
}

/// With every link to it in use, the fetch from such a relay and a pin on it would share one.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_relay_that_repair_has_made_a_holder_is_not_pinned_as_well() {
    let (rig, bytes) = (Rig::new(6).await, noise(MIB));
    let mut readings = Vec::new();
    for _ in 0..24 {
        let (id, second) = rig.put(0, &bytes).await;
        let others: Vec<_> = (1..6).filter(|&node| node != second).collect();
        let (sum, holders) = rig.book.lock().committed[&id].clone();
        rig.book.lock().committed.get_mut(&id).unwrap().1.truncate(1);
        for &node in &others[..3] {
            assert!(rig.open(node, id).held().await);
        }
        soon(rig[others[0]].data.fetch_copy(id, sum, holders, PLAIN.copies)).await.unwrap();
        rig.book.lock().committed.get_mut(&id).unwrap().1.push(rig[others[0]].me);
        readings.push((others[3], id));
    }
    let readings: Vec<_> = readings.iter().map(|&(node, id)| rig.open(node, id)).collect();
    assert!(join_all(readings.iter().map(|it| it.held())).await.into_iter().all(|held| held));
    for reading in &readings {
        verify(reading, 0, &bytes).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_reader_finds_a_repaired_copy_and_is_told_when_none_is_left() {
    let (rig, bytes) = (Rig::new(5).await, noise(5 * MIB));
    let (id, second) = rig.put(0, &bytes).await;
    let others: Vec<_> = (1..5).filter(|&node| node != second).collect();
    let readings = [others[1], others[2]].map(|node| rig.open(node, id));
    let (sum, holders) = rig.book.lock().committed[&id].clone();
    rig.crash(0);
    soon(rig[others[0]].data.fetch_copy(id, sum, holders, PLAIN.copies)).await.unwrap();
    rig.book.lock().committed.get_mut(&id).unwrap().1.push(rig[others[0]].me);
    rig.crash(second);
    verify(&readings[0], 0, &bytes).await.unwrap();

    rig.crash(others[0]);
    let retire = async {
        stays_blocked(readings[1].read_vec(4 << 20, 1, false)).await;
        [0, second, others[0]].into_iter().for_each(|node| rig.retire(node));
    };
    assert_eq!(join!(verify(&readings[1], 0, &bytes), retire).0, Err(ReadError::Lost));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn readers_below_a_lost_relay_go_on() {
    let (rig, bytes) = (Rig::with(&[(32, 0); 20], false).await, noise(4 * MIB));
    let writing = rig.create(0, STREAMED);
    let mut readings = Vec::new();
    for node in 1..20 {
        readings.push(rig.follow(node, &writing));
        readings[node - 1].ready().await;
    }
    pour(&writing, 0, &bytes[..MIB]).await;
    rig.crash(2);
    rig[3].tap.freeze(true);
    readings.drain(1..4);
    pour(&writing, MIB, &bytes).await;
    rig.commit(&writing).await;
    let results = join_all(readings.iter().map(|it| verify(it, 0, &bytes))).await;
    assert!(results.iter().all(Result::is_ok));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_peer_that_sends_nonsense_is_cut_off_and_the_node_goes_on() {
    let (rig, bytes) = (Rig::new(3).await, noise(MIB));
    let (id, second) = rig.put(0, &bytes).await;
    let framed = |len: u32, message: &[u8]| {
        [[len, !len, weir_store::crc(message)].map(u32::to_le_bytes).as_flattened(), message]
            .concat()
    };
    for nonsense in [noise(4096), framed(u32::MAX, b""), framed(64, &[0xff; 64])] {
        let mut conn = rig[1].net.dial(rig[0].me.node(), Lane::Data).await.unwrap();
        conn.write_all(&nonsense).await.unwrap();
        assert_eq!(soon(conn.read(&mut [0; 64])).await.unwrap_or(0), 0);
    }
    rig.crash(second);
    verify(&rig.open(rig.bystander(second), id), 0, &bytes).await.unwrap();
}

fn damage_spill(node: &Node) {
    for entry in std::fs::read_dir(node.spill_dir()).unwrap() {
        let file = std::fs::File::options().write(true).open(entry.unwrap().path()).unwrap();
        for offset in (0..file.metadata().unwrap().len().min(1 << 28)).step_by(MIB) {
            file.write_all_at(b"damage", offset).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn bytes_damaged_on_disk_come_from_the_other_holder_or_not_at_all() {
    let (rig, bytes) = (Rig::with(&[(32, 1024); 3], false).await, noise(80 * MIB));
    let (id, second) = rig.put(0, &bytes).await;
    damage_spill(&rig[0]);
    verify(&rig.open(0, id), 0, &bytes).await.unwrap();
    until(|| rig.book.lock().committed[&id].1 == [rig[second].me]).await;

    damage_spill(&rig[second]);
    let result = verify(&rig.open(rig.bystander(second), id), 0, &bytes).await;
    assert_eq!(result, Err(ReadError::Damaged));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_deleted_file_that_is_open_outlasts_broken_and_silent_links() {
    for is_silent in [false, true] {
        let (rig, bytes) = (Rig::new(3).await, noise(20 * MIB));
        let (id, second) = rig.put(0, &bytes).await;
        let reading = rig.open(rig.bystander(second), id);
        soon(reading.read_vec(0, 1, false)).await.unwrap();
        rig.book.lock().committed.remove(&id);
        rig.nodes.iter().for_each(|node| node.data.discard(id));
        let upset = async {
            rig.nodes.iter().for_each(|node| match is_silent {
                true => node.tap.freeze(true),
                false => node.tap.cut(),
            });
            tokio::time::sleep(std::time::Duration::from_secs(2)).await;
            rig.nodes.iter().for_each(|node| node.tap.freeze(false));
        };
        assert_eq!(join!(upset, verify(&reading, 0, &bytes)).1, Ok(()));
        drop(reading);
        until(|| [0, second].iter().all(|&node| rig[node].store.usage().memory_bytes == 0)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_damaged_copy_is_kept_until_its_other_holder_is_listed_again() {
    let (rig, bytes) = (Rig::with(&[(32, 1024); 3], false).await, noise(8 * MIB));
    let (id, second) = rig.put(0, &bytes).await;
    rig[0].store.persist_all().await.unwrap();
    damage_spill(&rig[0]);
    rig.book.lock().committed.get_mut(&id).unwrap().1.pop();
    let claim = async {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        rig.book.lock().committed.get_mut(&id).unwrap().1.push(rig[second].me);
    };
    let reading = rig.open(0, id);
    assert_eq!(join!(claim, verify(&reading, 0, &bytes)).1, Ok(()));
    assert!(rig[0].data.stats().damaged > 0);
    rig.crash(second);
    verify(&rig.open(rig.bystander(second), id), 0, &bytes).await.unwrap();
}

/// Bytes that end in their own checksum, so that all of this length have the same one.
fn self_checked() -> Vec<u8> {
    let mut bytes = noise(192 << 10);
    bytes.extend(weir_store::crc(&bytes).to_le_bytes());
    bytes
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn what_is_still_on_a_closed_link_does_not_change_with_the_senders_memory() {
    let (rig, chunk, at) = (Rig::new(2).await, self_checked(), 4 * MIB as u64);
    let writing = rig.create(0, PLAIN);
    let id = writing.id();
    pour(&writing, 0, &noise(3 * MIB)).await;
    soon(writing.sync()).await.unwrap();
    rig[1].tap.freeze(true);
    // The tap takes in a part of the first before it stops.
    for offset in [at - MIB as u64, at] {
        let sent_bytes = rig[0].data.stats().sent_bytes;
        soon(writing.write(offset, &chunk)).await.unwrap();
        until(|| rig[0].data.stats().sent_bytes > sent_bytes + chunk.len() as u64).await;
    }
    rig[0].data.shutdown();
    // Its memory is changed in place once the link has let go of it, as it would be for another file.
    tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    rig[0].store.get(id).unwrap().write_all(at, &self_checked()).await.unwrap();
    rig[1].tap.freeze(false);
    until(|| rig[1].data.stats().links == 0).await;
    let slices = rig[1].store.get(id).unwrap().read(at, chunk.len()).await.unwrap();
    assert!(chunk.starts_with(&Vec::from_iter(slices.iter().flat_map(|it| it.iter().copied()))));
}
