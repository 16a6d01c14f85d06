//! Files and parts on the shared disk.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use weir_core::{Incarnation, NodeId, Stowed};
use weir_store::{Blob, Class, Damaged, PIECE_BYTES, Store, crc};

use crate::id;

async fn open(dir: &Path) -> (Store, u32) {
    let (store, _) = Store::open(&dir.join("spill"), 16 << 20, 4 << 20).unwrap();
    store.overflow().set_root(dir.join("shared"), NodeId(0));
    let folder = store.overflow().folder(1, true, |_| Ok(()), || Ok(())).await.unwrap();
    (store, folder)
}

async fn read_all(blob: &Blob) -> Result<Vec<u8>, Damaged> {
    let mut bytes = Vec::new();
    while (bytes.len() as u64) < blob.len() {
        let slices = blob.read(bytes.len() as u64, PIECE_BYTES).await?;
        slices.iter().for_each(|slice| bytes.extend_from_slice(slice));
    }
    Ok(bytes)
}

fn files_in(dir: &Path, folder: u32, name: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(dir.join(format!("shared/{folder:08x}/{name}"))).unwrap();
    files.map(|file| file.unwrap().path()).collect()
}

#[tokio::test]
async fn a_file_keeps_its_holes_and_any_changed_byte_is_found() {
    let dir = tempfile::tempdir().unwrap();
    let (store, folder) = open(dir.path()).await;
    let mut wanted = vec![0; 3 * PIECE_BYTES];
    wanted[PIECE_BYTES..][..3].copy_from_slice(b"sky");
    let copy = Stowed {
        folder,
        by: Incarnation(1),
        number: 7,
        bytes: wanted.len() as u64,
        recency: 0,
        is_damaged: false,
    };
    let mut draft = store.overflow().draft(id(0), copy).await.unwrap();
    draft.write(PIECE_BYTES as u64, b"sky".into()).await.unwrap();
    assert_eq!(draft.sum().crc, crc(&wanted));
    draft.finish().await.unwrap();
    let read = async || read_all(&*store.overflow().open(id(0), copy).await?).await;
    assert!(read().await.unwrap() == wanted);
    assert_eq!(store.room().kept_bytes, 0);

    let path = files_in(dir.path(), folder, &format!("shard-{}", id(0).shard().0)).remove(0);
    let sound = fs::read(&path).unwrap();
    // In the bytes, the table, its length, its checksum and the mark.
    for at in [1, 5, sound.len() - 14, sound.len() - 10, sound.len() - 1] {
        let mut damaged = sound.clone();
        damaged[at] ^= 0x40;
        fs::write(&path, damaged).unwrap();
        assert!(read().await.is_err(), "byte {at}");
    }
}

#[tokio::test]
async fn a_blob_that_is_rewritten_while_its_parts_leave_reads_right_and_outlasts_a_restart() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let (store, folder) = open(dir.path()).await;
    let (blob, mut wanted) = (store.create(id(0), Class::Home { rank: 0 }), vec![1; 6 << 20]);
    blob.write_all(0, &wanted).await.unwrap();
    let overflow = store.overflow();
    let leave = || overflow.move_part(folder, vec![Arc::downgrade(&blob)], u64::MAX);
    for _ in 0..20 {
        let rewrite = async {
            for _ in 0..20 {
                let (at, bytes) = (rng.usize(..5 << 20), vec![rng.u8(..); rng.usize(1..100_000)]);
                blob.write_all(at as u64, &bytes).await.unwrap();
                wanted[at..][..bytes.len()].copy_from_slice(&bytes);
            }
        };
        tokio::join!(leave(), rewrite).0.unwrap();
        assert!(read_all(&blob).await.unwrap() == wanted);
    }
    leave().await.unwrap();
    assert!(blob.has_overflowed());
    blob.seal();
    store.persist_all().await.unwrap();
    drop((store, overflow, blob));

    let (store, _) = open(dir.path()).await;
    store.overflow().sweep_parts(folder).await.unwrap();
    assert!(read_all(&store.get(id(0)).unwrap()).await.unwrap() == wanted);
}

#[tokio::test]
async fn an_earlier_store_s_parts_go_only_when_asked() {
    let dir = tempfile::tempdir().unwrap();
    let (store, folder) = open(dir.path()).await;
    let (blob, wanted) = (store.create(id(0), Class::Home { rank: 0 }), vec![1; 1 << 20]);
    blob.write_all(0, &wanted).await.unwrap();
    store.overflow().move_part(folder, vec![Arc::downgrade(&blob)], u64::MAX).await.unwrap();
    assert!(blob.has_overflowed());
    blob.seal();
    store.persist_all().await.unwrap();
    // As after a crash, no index names this one's part.
    let stray = store.create(id(1), Class::Home { rank: 0 });
    stray.write_all(0, &wanted).await.unwrap();
    store.overflow().move_part(folder, vec![Arc::downgrade(&stray)], u64::MAX).await.unwrap();
    drop((store, blob, stray));

    let (empty, _) = Store::open(&dir.path().join("empty"), 16 << 20, 4 << 20).unwrap();
    empty.overflow().set_root(dir.path().join("shared"), NodeId(0));
    empty.overflow().sweep_parts(folder).await.unwrap();
    assert_eq!(files_in(dir.path(), folder, "node-0").len(), 2);

    let (store, _) = open(dir.path()).await;
    let strays = store.overflow().sweep_parts(folder).await.unwrap();
    assert_eq!((strays.len(), files_in(dir.path(), folder, "node-0").len()), (1, 2));
    assert_eq!(store.overflow().generations_in(strays[0]).await.unwrap(), Some(vec![id(1)]));
    store.overflow().remove_parts(strays).await.unwrap();
    assert_eq!(files_in(dir.path(), folder, "node-0").len(), 1);
    assert!(read_all(&store.get(id(0)).unwrap()).await.unwrap() == wanted);
}

#[tokio::test]
async fn a_disk_from_a_backup_leaves_the_parts_of_the_newer_one() {
    let dir = tempfile::tempdir().unwrap();
    drop(open(dir.path()).await);
    let mut copy = std::process::Command::new("cp");
    copy.args(["-a", "spill", "backup"]).current_dir(&dir);
    assert!(copy.status().unwrap().success());
    let (store, folder) = open(dir.path()).await;
    let (blob, wanted) = (store.create(id(0), Class::Home { rank: 0 }), vec![1; 1 << 20]);
    blob.write_all(0, &wanted).await.unwrap();
    store.overflow().move_part(folder, vec![Arc::downgrade(&blob)], u64::MAX).await.unwrap();
    blob.seal();
    store.persist_all().await.unwrap();
    drop((store, blob));
    let parts = || files_in(dir.path(), folder, "node-0").len();
    assert_eq!(parts(), 1);

    let (backup, _) = Store::open(&dir.path().join("backup"), 16 << 20, 4 << 20).unwrap();
    backup.overflow().set_root(dir.path().join("shared"), NodeId(0));
    backup.overflow().sweep_parts(folder).await.unwrap();
    assert_eq!(parts(), 1);
}

#[tokio::test]
async fn a_store_sweeps_old_drafts_and_its_own_parts_once_no_blob_needs_them() {
    let dir = tempfile::tempdir().unwrap();
    let (store, folder) = open(dir.path()).await;
    let (overflow, blob) = (store.overflow(), store.detached(id(0), Class::Home { rank: 0 }));
    blob.write_all(0, &[1; 100]).await.unwrap();
    overflow.move_part(folder, vec![Arc::downgrade(&blob)], u64::MAX).await.unwrap();
    let parts = files_in(dir.path(), folder, "node-0");
    fs::write(parts[0].with_file_name("8000000000000000.draft"), "half").unwrap();
    assert_eq!(overflow.sweep_parts(folder).await.unwrap(), [0; 0]);
    assert_eq!(files_in(dir.path(), folder, "node-0"), parts);
    drop(blob);
    assert_eq!(overflow.sweep_parts(folder).await.unwrap(), [0; 0]);
    assert!(files_in(dir.path(), folder, "node-0").is_empty());
}
