//! Small files and small writes, which cost more than their bytes.

use tokio::time::timeout;

use super::*;

const LIMIT: Duration = Duration::from_secs(60);

#[tokio::test]
async fn small_files_take_the_same_room_once_they_are_on_disk() {
    let (store, _dir) = open(32, 64);
    for serial in 0..2000 {
        let blob = store.create(id(serial), HOME);
        append(&blob, 2100).await;
        blob.seal();
    }
    let room_bytes = store.room_bytes(HOME);
    store.persist_all().await.unwrap();
    assert_eq!(store.room_bytes(HOME), room_bytes);
}

#[tokio::test]
async fn edits_of_spilled_bytes_leave_memory_for_reads() {
    let (store, dir) = open(16, 1024);
    let (table, input) = (store.create(id(0), HOME), store.create(id(1), HOME));
    append(&table, 30 * MIB).await;
    append(&input, 2 * MIB).await;
    [&table, &input].into_iter().for_each(|blob| _ = blob.seal());
    store.persist_all().await.unwrap();
    drop((table, input, store));
    // With no allowance left, nothing that changes can be spilled again.
    let (store, _) = Store::open(dir.path(), 16 * MIB, 0).unwrap();
    let table = store.get(id(0)).unwrap();
    table.make_home(0);
    for at in (0..30 * MIB).step_by(MIB as usize / 2) {
        timeout(LIMIT, table.read(at, 1)).await.expect("memory for a read").unwrap();
        if table.write(at, b"edit").is_err() {
            break;
        }
    }
    timeout(LIMIT, assert_holds_pattern(&store.get(id(1)).unwrap(), 2 * MIB)).await.unwrap();
}

#[tokio::test]
async fn a_spilled_file_of_tiny_extents_is_read_in_little_memory() {
    let (store, _dir) = open(16, 1024);
    let blob = store.create(id(0), HOME);
    for row in 0..140_000 {
        blob.write_all(row * 14, b"x").await.unwrap();
    }
    blob.seal();
    store.persist_all().await.unwrap();
    let bytes = timeout(LIMIT, contents(&blob)).await.expect("memory for a read");
    assert_eq!(bytes.len(), 140_000 * 14 - 13);
    assert!(bytes.iter().enumerate().all(|(at, &byte)| byte == b'x' * u8::from(at % 14 == 0)));
}
