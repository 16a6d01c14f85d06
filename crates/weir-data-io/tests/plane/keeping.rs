//! Bytes that must stay readable through broken connections and changes of holders.

use weir_core::Stowed;
use weir_data_io::Source;

use crate::rig::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_push_that_resumes_leaves_the_synced_bytes_as_they_are() {
    let (rig, mut bytes) = (Rig::new(3).await, noise(3 * MIB));
    bytes[100..4096].fill(0);
    let writing = rig.create(0, PLAIN);
    writing.write(0, &[0; 100]).await.unwrap();
    writing.write(4096, &bytes[4096..]).await.unwrap();
    rig.sync_unraced(&writing).await;
    rig.book.lock().has_no_rivals = true;
    writing.write(0, &bytes[..100]).await.unwrap();
    soon(writing.sync()).await.unwrap();

    let second = writing.seconds()[0].unwrap();
    let node = usize::from(second.node().0);
    let received_bytes = rig[node].data.stats().received_bytes;
    rig[node].tap.cut();
    until(|| rig[node].data.stats().received_bytes > received_bytes + MIB as u64).await;
    rig.crash(0);
    let source = Source::Failed { holders: vec![second], stowed: None };
    verify(&rig[node].data.open(writing.id(), PLAIN, source), 0, &bytes).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_deleted_file_that_is_open_outlives_both_holders_in_turn() {
    let (rig, bytes) = (Rig::new(3).await, noise(8 * MIB));
    let (id, second) = rig.put(0, &bytes).await;
    let reader = rig.bystander(second);
    let reading = rig.open(reader, id);
    assert!(reading.held().await);
    rig.book.lock().committed.remove(&id);
    [0, second].into_iter().for_each(|holder| rig[holder].data.discard(id));
    for holder in [0, second] {
        rig.crash(holder);
        rig.retire(holder);
        until(|| rig[reader].data.troubles().exposed_files == 0).await;
    }
    verify(&reading, 0, &bytes).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_deleted_file_that_is_open_outlasts_an_outage_that_retires_nobody() {
    let (rig, bytes) = (Rig::new(3).await, noise(8 * MIB));
    let (id, second) = rig.put(0, &bytes).await;
    let reading = rig.open(rig.bystander(second), id);
    assert!(reading.held().await);
    rig.book.lock().committed.remove(&id);
    [0, second].into_iter().for_each(|holder| rig[holder].data.discard(id));
    rig.nodes.iter().for_each(|node| node.tap.freeze(true));
    rig.nodes.iter().for_each(|node| node.tap.cut());
    // Longer than the timeout.
    tokio::time::sleep(std::time::Duration::from_secs(13)).await;
    rig.nodes.iter().for_each(|node| node.tap.freeze(false));
    verify(&reading, 0, &bytes).await.unwrap();
    drop(reading);
    until(|| [0, second].iter().all(|&it| rig[it].store.usage().kept_memory_bytes == 0)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn synced_bytes_are_short_of_a_copy_until_the_next_second_has_them() {
    let (rig, bytes) = (Rig::new(3).await, noise(MIB));
    let writing = rig.create(0, PLAIN);
    writing.write(0, &bytes).await.unwrap();
    rig.sync_unraced(&writing).await;
    assert_eq!(rig[0].data.troubles().unsettled_copies, 0);
    let first = writing.seconds()[0].unwrap().node().0.into();
    let next = rig.bystander(first);
    rig[next].tap.freeze(true);
    rig.crash(first);
    rig.retire(first);
    until(|| rig[0].data.troubles().unsettled_copies == 1).await;
    rig[next].tap.freeze(false);
    until(|| rig[0].data.troubles().unsettled_copies == 0).await;
    rig.crash(0);
    let source = Source::Failed { holders: vec![rig[next].me], stowed: None };
    verify(&rig[next].data.open(writing.id(), PLAIN, source), 0, &bytes).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_holder_that_drops_a_file_before_it_hears_of_a_reader_is_not_counted_on() {
    let (rig, bytes) = (Rig::new(3).await, noise(8 * MIB));
    let (id, second) = rig.put(0, &bytes).await;
    let reader = rig.bystander(second);
    rig[second].data.discard(id);
    let reading = rig.open(reader, id);
    rig.book.lock().committed.remove(&id);
    until(|| rig[reader].store.get(id).is_some_and(|copy| copy.sum().is_some())).await;
    rig.crash(0);
    rig.retire(0);
    verify(&reading, 0, &bytes).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn remains_that_move_to_the_overflow_after_their_lookup_are_not_taken_for_empty() {
    let (rig, shared) = (Rig::new(3).await, tempfile::tempdir().unwrap());
    let (id, overflow) = (rig.create(0, PLAIN).id(), rig[2].store.overflow());
    overflow.set_root(shared.path().into(), rig[2].me.node());
    let folder = overflow.folder(1, true, |_| Ok(()), || Ok(())).await.unwrap();
    let copy = Stowed { folder, by: rig[2].me, number: 0, bytes: 3, recency: 1, is_damaged: false };
    let mut draft = overflow.draft(id, copy).await.unwrap();
    draft.write(0, b"sky".into()).await.unwrap();
    // The rig's catalog finds only what is in this list.
    rig.book.lock().committed.insert(id, (draft.sum(), Vec::new()));
    draft.finish().await.unwrap();
    rig.book.lock().stowed.insert(id, copy);

    let before_the_move = Source::Failed { holders: vec![rig[2].me], stowed: None };
    let reading = rig[2].data.open(id, PLAIN, before_the_move);
    assert_eq!(reading.surviving_bytes().await.unwrap(), 3);
    assert_eq!(reading.survivor().await.unwrap().bytes, 3);
    verify(&reading, 0, b"sky").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_move_that_found_nothing_is_not_taken_for_an_empty_file() {
    let (rig, shared) = (Rig::new(3).await, tempfile::tempdir().unwrap());
    let (id, overflow) = (rig.create(0, PLAIN).id(), rig[2].store.overflow());
    overflow.set_root(shared.path().into(), rig[2].me.node());
    let folder = overflow.folder(1, true, |_| Ok(()), || Ok(())).await.unwrap();
    let copy = Stowed { folder, by: rig[2].me, number: 0, bytes: 0, recency: 0, is_damaged: false };
    overflow.draft(id, copy).await.unwrap().finish().await.unwrap();

    let moved = Source::Failed { holders: Vec::new(), stowed: Some(copy) };
    let reading = rig[2].data.open(id, PLAIN, moved);
    assert!(reading.read_vec(0, 1, false).await.is_err());
    assert!(reading.surviving_bytes().await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_silent_holder_of_synced_bytes_is_awaited_until_it_is_retired() {
    let rig = Rig::new(3).await;
    let writing = rig.create(0, PLAIN);
    writing.write(0, b"sky").await.unwrap();
    rig.sync_unraced(&writing).await;
    let second = writing.seconds()[0].unwrap();
    let node = usize::from(second.node().0);
    [0, node].into_iter().for_each(|it| rig.crash(it));
    let is_awaited = async || {
        let source = Source::Failed { holders: vec![second], stowed: None };
        let reading = rig[rig.bystander(node)].data.open(writing.id(), PLAIN, source);
        reading.survivor().await.unwrap().is_awaited
    };
    assert!(is_awaited().await);
    rig.retire(node);
    assert!(!is_awaited().await);
}
