//! What writers may do, and that a second copy ends up the same as the first.

use weir_core::{Incarnation, NodeId, Shape};
use weir_data_io::{WriteError, Writer};

use crate::rig::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_shape_is_enforced() {
    let rig = Rig::new(3).await;
    let writing = rig.create(0, Shape { declared_bytes: Some(8), ..STREAMED });
    writing.try_write(2, b"cd").unwrap();
    assert!(writing.has_hole());
    assert_eq!(writing.try_write(0, b"abc"), Err(WriteError::Rewrite));
    assert_eq!(writing.truncate(3).await, Err(WriteError::Rewrite));
    assert_eq!(writing.try_write(4, b"efghi"), Err(WriteError::TooBig));
    assert_eq!(writing.try_write(u64::MAX, b"e"), Err(WriteError::TooBig));
    writing.try_write(0, b"ab").unwrap();
    assert_eq!((writing.has_hole(), writing.progress().safe_bytes), (false, 4));
    assert_eq!(writing.read(1, 9).await.unwrap(), b"bcd");
    writing.seal().await.unwrap();
    assert_eq!(writing.try_write(4, b"e"), Err(WriteError::Sealed));

    let writing = rig.create(0, PLAIN);
    rig[0].data.retired();
    assert_eq!(writing.try_write(0, b"a"), Err(WriteError::Abandoned));
    assert_eq!(writing.seal().await, Err(WriteError::Abandoned));

    let writing = rig.create(0, PLAIN);
    rig[0].data.discard(writing.id());
    writing.try_write(0, b"a").unwrap();
    assert_eq!((writing.sync().await, writing.seal().await), (Ok(()), Err(WriteError::Deleted)));
}

async fn scribble(writing: &Writer, model: &mut Vec<u8>, span_bytes: usize) {
    let offset = fastrand::usize(..span_bytes);
    match fastrand::u8(..20) {
        0 => {
            soon(writing.truncate(offset as u64)).await.unwrap();
            model.resize(offset, 0);
        }
        1 => soon(writing.sync()).await.unwrap(),
        _ => {
            let bytes = noise(fastrand::usize(1..2 << fastrand::u8(..21)));
            soon(writing.write(offset as u64, &bytes)).await.unwrap();
            model.resize(model.len().max(offset + bytes.len()), 0);
            model[offset..][..bytes.len()].copy_from_slice(&bytes);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn any_write_pattern_reaches_the_second_through_broken_links() {
    let rig = Rig::with(&[(32, 1024); 3], false).await;
    // A rival could rightly overtake a second that spills or reconnects, so only one node may be it.
    rig.book.lock().members.pop();
    scribble_through_broken_links(&rig).await;
    assert_eq!(rig[0].data.stats().seconds_replaced, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn any_write_pattern_reaches_whichever_second_wins_a_race() {
    scribble_through_broken_links(&Rig::with(&[(32, 1024); 3], false).await).await;
}

async fn scribble_through_broken_links(rig: &Rig) {
    for round in 0..12 {
        fastrand::seed(round as u64);
        let (writing, mut model) = (rig.create(0, PLAIN), Vec::new());
        for step in 0..300 {
            scribble(&writing, &mut model, [2 * MIB, 60 * MIB][round % 2]).await;
            if round % 3 == 0 && step % 100 == 50 {
                rig.nodes.iter().for_each(|node| node.tap.cut());
            }
        }
        rig.commit(&writing).await;
        for node in 0..3 {
            verify(&rig.open(node, writing.id()), 0, &model).await.unwrap();
        }
        rig.nodes.iter().for_each(|node| node.data.discard(writing.id()));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_huge_hole_is_not_sent_to_a_second_or_in_a_repair() {
    let rig = Rig::new(3).await;
    let writing = rig.create(0, PLAIN);
    writing.try_write(1 << 40, b"far").unwrap();
    writing.truncate(1 << 41).await.unwrap();
    let second = rig.commit(&writing).await;
    let (id, third) = (writing.id(), rig.bystander(second));
    let sum = rig.book.lock().committed[&id].0;
    soon(rig[third].data.fetch_copy(id, sum, vec![rig[second].me], PLAIN.copies)).await.unwrap();
    until(|| rig.book.lock().holdings.get(&(id, rig[third].me)) == Some(&Some(sum))).await;
    [0, second].into_iter().for_each(|node| rig.crash(node));
    assert_eq!(rig.open(third, id).read_vec((1 << 40) - 1, 5, false).await.unwrap(), b"\0far\0");
    assert!(rig.sent_bytes() < 4096);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_repair_ends_though_its_copy_is_discarded_before_its_task_runs() {
    let rig = Rig::new(3).await;
    let (id, second) = rig.put(0, &noise(MIB)).await;
    let (third, sum) = (&rig[rig.bystander(second)], rig.book.lock().committed[&id].0);
    let mut repair =
        std::pin::pin!(third.data.fetch_copy(id, sum, vec![rig[second].me], PLAIN.copies));
    let _ = futures_util::future::poll_immediate(&mut repair).await;
    until(|| rig.book.lock().holdings.get(&(id, third.me)) == Some(&Some(sum))).await;
    third.data.discard(id);
    soon(repair).await.unwrap();
    until(|| third.store.usage().kept_memory_bytes == 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_rename_to_a_streamed_name_never_shows_old_bytes() {
    let rig = Rig::new(3).await;
    let writing = rig.create(0, PLAIN);
    writing.try_write(0, b"old").unwrap();
    writing.sync().await.unwrap();
    writing.try_write(0, b"new").unwrap();
    writing.reshape(STREAMED).unwrap();
    let reading = rig.follow(writing.seconds()[0].unwrap().node().0.into(), &writing);
    assert_eq!(soon(reading.read_vec(0, 3, false)).await.unwrap(), b"new");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_full_second_is_replaced_and_its_reader_goes_on() {
    let rig = Rig::with(&[(32, 1024), (32, 0), (32, 1024)], false).await;
    let (writing, bytes) = (rig.create(0, STREAMED), noise(60 * MIB));
    let reading = rig.follow(1, &writing);
    reading.ready().await;
    let write = async {
        pour(&writing, 0, &bytes).await;
        rig.commit(&writing).await
    };
    assert_eq!(tokio::join!(write, verify(&reading, 0, &bytes)), (2, Ok(())));
    until(|| rig[1].store.usage().kept_memory_bytes == 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_seal_waits_until_some_node_has_room() {
    let rig = Rig::with(&[(32, 1024), (32, 0)], false).await;
    let (first, _) = rig.put(0, &noise(16 * MIB)).await;
    let writing = rig.create(0, PLAIN);
    pour(&writing, 0, &noise(16 * MIB)).await;
    stays_blocked(writing.seal()).await;
    rig[1].data.discard(first);
    assert_eq!(rig.commit(&writing).await, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_node_confirms_only_under_the_incarnation_that_was_asked() {
    let rig = Rig::new(2).await;
    let writing = rig.create(0, PLAIN);
    writing.try_write(0, b"abc").unwrap();
    writing.sync().await.unwrap();
    let reborn = Incarnation::new(NodeId(1), 2);
    rig.book.lock().members[1] = reborn;
    assert_eq!(soon(writing.seal()).await.unwrap().1.second, reborn);

    let again = Incarnation::new(NodeId(1), 3);
    rig.book.lock().members[1] = again;
    writing.replace_second(reborn);
    assert_eq!(soon(writing.seal()).await.unwrap().1.second, again);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn copies_that_have_long_been_unused_can_be_read_and_discarded() {
    let rig = Rig::new(3).await;
    let bytes = noise(3 * MIB);
    let (read, second) = rig.put(0, &bytes).await;
    let (unread, _) = rig.put(0, &bytes).await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    for node in [rig.bystander(second), second, 0] {
        verify(&rig.open(node, read), 0, &bytes).await.unwrap();
    }
    for node in &rig.nodes {
        [read, unread].into_iter().for_each(|id| node.data.discard(id));
        until(|| node.store.usage().kept_memory_bytes == 0).await;
    }
}
