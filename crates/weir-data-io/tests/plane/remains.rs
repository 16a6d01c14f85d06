//! What each node vouches for of a file whose writer is lost.

use weir_core::GenId;
use weir_data_io::{ReadError, Reading, Source, Writer};

use crate::rig::*;

fn second_of(writing: &Writer) -> usize {
    writing.seconds()[0].unwrap().node().0.into()
}

fn salvage(rig: &Rig, id: GenId, nodes: &[usize]) -> Reading {
    let holders = nodes.iter().map(|&node| rig[node].me).collect();
    rig[nodes[0]].data.open(id, PLAIN, Source::Failed { holders, stowed: None })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_salvage_does_not_go_on_in_another_version() {
    let rig = Rig::new(3).await;
    let writing = rig.create(0, PLAIN);
    writing.write(0, b"old old").await.unwrap();
    rig.sync_unraced(&writing).await;
    let (id, second) = (writing.id(), second_of(&writing));
    let other = rig.bystander(second);
    assert!(rig[other].data.fetch_remains(id, &[rig[second].me]).await);
    let reading = salvage(&rig, id, &[other]);
    assert_eq!(reading.read_vec(0, 4, false).await.unwrap(), b"old ");
    writing.write(0, b"new new").await.unwrap();
    assert!(rig[other].data.fetch_remains(id, &[rig[0].me]).await);
    assert_eq!(reading.read_vec(4, 3, false).await, Err(ReadError::Replaced));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_homes_record_on_disk_ranks_between_the_syncs_before_and_after_it() {
    let rig = Rig::new(3).await;
    let writing = rig.create(0, PLAIN);
    let sync = async |offset| {
        writing.write(offset, b"sky").await.unwrap();
        rig.sync_unraced(&writing).await;
        salvage(&rig, writing.id(), &[second_of(&writing)]).survivor().await.unwrap().recency
    };
    let before = sync(0).await;
    rig[0].data.seal_remains();
    let recorded = rig[0].store.get(writing.id()).unwrap().vouched().unwrap().recency;
    let after = sync(3).await;
    assert!(before < recorded && recorded < after, "{before}, {recorded}, {after}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_synced_cut_inside_a_hole_reaches_the_second() {
    let rig = Rig::new(3).await;
    let writing = rig.create(0, PLAIN);
    writing.write(100_000, b"far").await.unwrap();
    rig.sync_unraced(&writing).await;
    for len in [90_000, 1000] {
        writing.truncate(len).await.unwrap();
        rig.sync_unraced(&writing).await;
    }
    assert_eq!(
        salvage(&rig, writing.id(), &[second_of(&writing)]).surviving_bytes().await,
        Ok(1000)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_cut_inside_spilled_bytes_keeps_the_synced_ones_before_it() {
    let (rig, bytes) = (Rig::with(&[(32, 200); 2], false).await, noise(400_000));
    let writing = rig.create(0, PLAIN);
    writing.write(0, &bytes).await.unwrap();
    rig.sync_unraced(&writing).await;
    let copy = rig[1].store.get(writing.id()).unwrap();
    let filler = rig[1].store.create(GenId { serial: 0, ..writing.id() }, copy.class());
    while weir_data_logic::Blob::bytes(&*copy, 399_998..400_000).is_some() {
        soon(filler.write_all(filler.len(), &bytes)).await.unwrap();
    }
    // The second hears of the cut only when the home can send nothing more.
    rig[1].tap.freeze(true);
    let sent_bytes = rig[0].data.stats().sent_bytes;
    writing.truncate(399_999).await.unwrap();
    writing.write(MIB as u64, &bytes[..10_000]).await.unwrap();
    until(|| rig[0].data.stats().sent_bytes > sent_bytes + 10_000).await;
    rig[0].data.retired();
    rig[1].tap.freeze(false);
    until(|| copy.len() != 400_000).await;
    verify(&salvage(&rig, writing.id(), &[1]), 0, &bytes[..399_999]).await.unwrap();
}
