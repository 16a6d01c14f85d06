//! Copies that callers wait to have on disk.

use tokio::task::JoinSet;

use super::*;

fn disk_threads() -> usize {
    let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
    let names = threads.filter_map(|it| std::fs::read_to_string(it.path().join("comm")).ok());
    names.filter(|name| name.starts_with("blocking")).count()
}

/// Each thread has a buffer of its own, and spills need threads of the same pool.
#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_of_saves_takes_few_threads_and_leaves_spilling_to_go_on() {
    let (store, _dir) = open(16, 1024);
    let mut tasks = JoinSet::new();
    for serial in 1..=2000 {
        let blob = store.create(id(serial), HOME);
        append(&blob, 200).await;
        blob.seal();
    }
    for serial in 1..=2000 {
        let store = store.clone();
        tasks.spawn(async move { store.save(id(serial), 0).await.unwrap() });
    }
    let bulk = store.create(id(0), HOME);
    tasks.spawn(async move { append(&bulk, 32 * MIB).await });
    let mut most_threads = 0;
    while tokio::time::timeout(Duration::from_secs(60), tasks.join_next()).await.unwrap().is_some()
    {
        if tasks.len().is_multiple_of(100) {
            most_threads = most_threads.max(disk_threads());
        }
    }
    assert!(most_threads < 100, "{most_threads} threads");
    assert!((1..=2000).all(|serial| store.get(id(serial)).unwrap().is_saved()));
}
