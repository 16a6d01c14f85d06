//! One shard goes back to a backup, and the others remember what was moved to it.

use weir_core::{Entry, Kind, Meta, Symlink};

use super::disks::{back_up, dir_in, rename};
use super::*;

/// With a folder in each of three shards, runs `before`, backs up the shard `lost`, runs `after` and
/// restores it. Returns all that is then to be found, with the top folders called by their shards.
fn restore_after(
    lost: u16,
    before: impl AsyncFn(&Night, [DirId; 3]) + Copy + Sync + 'static,
    after: impl AsyncFn(&Night, [DirId; 3]) + Copy + Sync + 'static,
) -> Vec<String> {
    let run = |seed| {
        let setup = Setup { is_checked: true, shards: 3, ..weir_sim::measure::setup(seed, 7, "") };
        let ended = Sim::run(setup, async move |sim| {
            let (night, lost) = (Night::new(sim.clone(), 0), GroupId::Shard(ShardId(lost)));
            night.start_all().await;
            night.recover().await;
            let mut dirs = [DirId::ROOT; 3];
            for (shard, dir) in (0..).map(ShardId).zip(&mut dirs) {
                *dir = dir_in(&night, shard).await;
            }
            before(&night, dirs).await;
            sim.sleep(ms(50)).await;
            let log_of = |node| Some((node, back_up(&night, node).logs.remove(&lost)?));
            let logs = Vec::from_iter(night.members().into_iter().filter_map(log_of));
            after(&night, dirs).await;
            stop(&night, &night.members(), Stop::Clean);
            for (node, log) in logs {
                sim.world().machine_mut(node).disk.logs.insert(lost, log);
            }
            sim.world().ledger.may_forget = true;
            night.start_all().await;
            night.recover().await;
            sim.sleep(ms(30_000)).await;
            tree(&night).await
        });
        ended.unwrap_or_else(|broken| panic!("seed {seed}: {broken}"))
    };
    let mut trees: Vec<_> = (0..4).into_par_iter().map(run).collect();
    trees.dedup();
    assert_eq!(trees.len(), 1, "{trees:?}");
    trees.remove(0)
}

/// A file is shown with the number of its holders, and a spare name without its id.
async fn tree(night: &Night) -> Vec<String> {
    let (mut found, mut pending) = (Vec::new(), vec![(DirId::ROOT, String::new())]);
    while let Some((dir, above)) = pending.pop() {
        let entries = night.operator().look(dir, |view| Vec::from_iter(view.entries())).await;
        for (name, Entry { kind, .. }) in entries {
            let name = name.to_string();
            let path = match name.strip_prefix("weir-recovered-") {
                Some(rest) => format!("{above}recovered-{}", rest.rsplit('-').next().unwrap()),
                None => format!("{above}{name}"),
            };
            match kind {
                Kind::Dir(child) => {
                    found.extend((dir != DirId::ROOT).then(|| format!("{path}/")));
                    pending.push((
                        child,
                        if dir == DirId::ROOT { child.shard().0.to_string() } else { path } + "/",
                    ));
                }
                Kind::File(file) => found.push(format!("{path} {}", file.current.holders.len())),
                _ => found.push(format!("{path}@")),
            }
        }
    }
    found.sort();
    found
}

async fn write(night: &Night, dir: DirId, name: &str) {
    let file = night.operator().create(dir, name.into(), Over::Anything, None).await;
    night.operator().commit(file.unwrap()).await.unwrap();
}

async fn mkdir(night: &Night, dir: DirId, name: &str) -> DirId {
    let path = night.operator().look(dir, |view| view.info().path.join(name.as_bytes())).await;
    night.operator().make_dirs(&path.to_string()).await.unwrap()
}

async fn alter(night: &Night, dir: DirId, op: ShardOp) {
    night.operator().alter(dir.shard(), op).await.unwrap();
}

async fn old_file(night: &Night, dirs: [DirId; 3]) {
    write(night, dirs[1], "a").await;
}

async fn move_it(night: &Night, dirs: [DirId; 3]) {
    rename(night, (dirs[1], "a"), (dirs[2], "b")).await;
    // Long enough for the source to check what it keeps.
    night.sim.sleep(ms(3000)).await;
}

#[test]
fn a_file_gets_its_old_name_back_with_both_copies() {
    assert_eq!(restore_after(2, old_file, move_it), ["1/a 2"]);
}

#[test]
fn so_do_a_folder_and_a_link() {
    let before = async |night: &Night, dirs: [DirId; 3]| {
        write(night, mkdir(night, dirs[1], "a").await, "inner").await;
        mkdir(night, dirs[1], "empty").await;
        let (dir, name, meta) = (dirs[1], "link".into(), Meta::default());
        let link = Symlink { target: "a".into(), maker: None, new_at: None };
        alter(night, dir, ShardOp::Symlink { dir, name, meta, link }).await;
    };
    let after = async |night: &Night, dirs: [DirId; 3]| {
        for name in ["empty", "link"] {
            rename(night, (dirs[1], name), (dirs[2], name)).await;
        }
        move_it(night, dirs).await;
    };
    assert_eq!(restore_after(2, before, after), ["1/a/", "1/a/inner 2", "1/empty/", "1/link@"]);
}

/// The cluster stops before the source has heard of the deletion.
#[test]
fn a_file_that_the_backup_has_deleted_stays_deleted() {
    let before = async |night: &Night, dirs: [DirId; 3]| {
        old_file(night, dirs).await;
        move_it(night, dirs).await;
        alter(night, dirs[2], ShardOp::Unlink { dir: dirs[2], name: "b".into() }).await;
    };
    let after = async |night: &Night, dirs: [DirId; 3]| _ = mkdir(night, dirs[2], "new").await;
    assert_eq!(restore_after(2, before, after), [""; 0]);
}

#[test]
fn a_file_that_was_deleted_after_the_backup_stays_deleted() {
    let after = async |night: &Night, dirs: [DirId; 3]| {
        move_it(night, dirs).await;
        alter(night, dirs[2], ShardOp::Unlink { dir: dirs[2], name: "b".into() }).await;
        night.sim.sleep(ms(3000)).await;
    };
    assert_eq!(restore_after(2, old_file, after), [""; 0]);
}

#[test]
fn a_file_whose_name_is_taken_is_put_at_the_top() {
    let after = async |night: &Night, dirs| {
        move_it(night, dirs).await;
        old_file(night, dirs).await;
    };
    assert_eq!(restore_after(2, old_file, after), ["1/a 2", "recovered-a 2"]);
}

#[test]
fn so_is_one_whose_folder_has_gone() {
    let after = async |night: &Night, dirs: [DirId; 3]| {
        move_it(night, dirs).await;
        let name = night.operator().look(dirs[1], |view| view.info().path.clone()).await;
        alter(night, dirs[1], ShardOp::DropDir { dir: dirs[1] }).await;
        alter(night, dirs[0], ShardOp::UnlinkDir { dir: dirs[0], name, child: dirs[1] }).await;
    };
    assert_eq!(restore_after(2, old_file, after), ["recovered-a 2"]);
}

#[test]
fn a_file_that_has_moved_on_has_only_its_last_name() {
    let after = async |night: &Night, dirs: [DirId; 3]| {
        move_it(night, dirs).await;
        rename(night, (dirs[2], "b"), (dirs[0], "c")).await;
    };
    assert_eq!(restore_after(2, old_file, after), ["c 2"]);
}

#[test]
fn a_file_that_two_shards_have_sent_there_is_taken_back_once() {
    let after = async |night: &Night, dirs: [DirId; 3]| {
        move_it(night, dirs).await;
        rename(night, (dirs[2], "b"), (dirs[0], "c")).await;
        rename(night, (dirs[0], "c"), (dirs[2], "d")).await;
    };
    assert_eq!(restore_after(2, old_file, after), ["c 2"]);
}

#[test]
fn a_file_that_was_written_again_there_is_listed_as_lost() {
    let after = async |night: &Night, dirs: [DirId; 3]| {
        move_it(night, dirs).await;
        write(night, dirs[2], "b").await;
        // That version is what the operator accepts to lose.
        night.sim.world().ledger.may_lose = true;
        night.sim.sleep(ms(3000)).await;
    };
    assert_eq!(restore_after(2, old_file, after), ["1/a 0"]);
}

#[test]
fn an_old_file_is_found_in_a_folder_whose_making_was_forgotten() {
    let after = async |night: &Night, dirs: [DirId; 3]| {
        rename(night, (dirs[1], "a"), (dir_in(night, ShardId(2)).await, "b")).await;
    };
    assert_eq!(restore_after(0, old_file, after), ["2/b 2"]);
}

#[test]
fn a_growing_file_takes_its_size_to_another_shard() {
    let setup = Setup { shards: 3, ..weir_sim::measure::setup(0, 7, "") };
    let ended = Sim::run(setup, async move |sim| {
        let night = Night::new(sim.clone(), 0);
        night.start_all().await;
        night.recover().await;
        let mut dirs = [DirId::ROOT; 3];
        for (shard, dir) in (0..).map(ShardId).zip(&mut dirs) {
            *dir = dir_in(&night, shard).await;
        }
        let home = night.operator();
        let id = home.create(dirs[0], "a".into(), Over::Nothing, None).await.unwrap();
        home.write_at(id, 0..1000).await.unwrap();
        // Sizes are repeated every 5 s, which can hide the loss of only one of these.
        for (from, to) in [(0, 1), (1, 2)] {
            sim.sleep(ms(500)).await;
            rename(&night, (dirs[from], "a"), (dirs[to], "a")).await;
            assert_eq!(home.look(dirs[to], |view| view.progress(id).written_bytes).await, 1000);
        }
    });
    ended.unwrap();
}
