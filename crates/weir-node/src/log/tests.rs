use std::fs;
use std::os::unix::fs::symlink;
use std::sync::mpsc;

use weir_core::{GroupId, NodeId, ShardId};

use super::*;

const OWNER: Owner = Owner { cluster: 7, node: NodeId(3) };
const ROOT: GroupId = GroupId::Root;
const SHARD: GroupId = GroupId::Shard(ShardId(1));

/// A log on disk, beside the records that it should hold.
struct Rig {
    log: Log,
    acknowledged: mpsc::Receiver<u64>,
    batch: u64,
    model: Records,
}

impl Rig {
    fn start(dir: &Path) -> Self {
        let model = Log::recover(dir, OWNER).unwrap();
        let (acknowledge, acknowledged) = mpsc::channel();
        let persisted = move |batch| acknowledge.send(batch).unwrap();
        let log = Log::start(dir, OWNER, model.level, persisted).unwrap();
        Self { log, acknowledged, batch: 0, model }
    }

    fn write(&mut self, write: LogWrite) {
        self.batch += 1;
        self.model.apply([write.clone()]);
        self.log.push(self.batch, vec![write]);
        assert_eq!(self.acknowledged.recv().unwrap(), self.batch);
    }
}

/// The file after each of three appends, as it was before any later write.
async fn three_records(dir: &Path) -> (Vec<u8>, Vec<Records>) {
    let mut rig = Rig::start(dir);
    let mut models = Vec::new();
    for letter in *b"ABC" {
        rig.write(LogWrite::Append(ROOT, vec![letter; 100]));
        models.push(rig.model.clone());
    }
    rig.log.stop().await;
    (fs::read(dir.join(file::NAME)).unwrap(), models)
}

fn recover_from(dir: &Path, bytes: &[u8]) -> io::Result<Records> {
    fs::write(dir.join(file::NAME), bytes).unwrap();
    Log::recover(dir, OWNER)
}

#[tokio::test]
async fn records_survive_restarts_and_compaction() {
    let dir = tempfile::tempdir().unwrap();
    let mut expected = Records::default();
    for _ in 0..2 {
        let mut rig = Rig::start(dir.path());
        assert_eq!(rig.model, expected);
        for turn in 0..200_u8 {
            rig.write(LogWrite::Append(ROOT, vec![turn; 50]));
            rig.write(match turn % 5 {
                0 => LogWrite::Erase(SHARD),
                1 | 2 => LogWrite::Replace(SHARD, vec![turn; 400_000]),
                _ => LogWrite::Append(SHARD, vec![turn; 9]),
            });
        }
        rig.log.flush().await.unwrap();
        rig.log.stop().await;
        expected = rig.model;
    }
    assert_eq!(Log::recover(dir.path(), OWNER).unwrap(), expected);
    let file_bytes = dir.path().join(file::NAME).metadata().unwrap().len();
    assert!(file_bytes < 24_000_000, "32 MB were written, and {file_bytes} bytes remain");
}

#[tokio::test]
async fn a_torn_tail_is_cut_off_at_any_byte() {
    let dir = tempfile::tempdir().unwrap();
    let (bytes, models) = three_records(dir.path()).await;
    let after = |letter| bytes.windows(100).position(|run| run == [letter; 100]).unwrap() + 100;
    for cut in after(b'B')..after(b'C') {
        let mut torn = bytes.clone();
        torn[cut..].fill(0);
        assert_eq!(recover_from(dir.path(), &torn).unwrap(), models[1]);
        assert_eq!(recover_from(dir.path(), &bytes[..cut]).unwrap(), models[1]);
    }
}

#[tokio::test]
async fn damage_leaves_everything_or_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let (bytes, models) = three_records(dir.path()).await;
    let mut discarded = 0;
    for at in 0..1024 {
        let mut damaged = bytes.clone();
        damaged[at] ^= 0x10;
        let records = recover_from(dir.path(), &damaged).unwrap();
        assert!(records == models[2] || records == Records::default(), "byte {at}");
        discarded += usize::from(records == Records::default());
    }
    assert!(discarded > 300);
}

#[tokio::test]
async fn anothers_log_is_refused_by_name() {
    let dir = tempfile::tempdir().unwrap();
    three_records(dir.path()).await;
    let refusal = |owner| Log::recover(dir.path(), owner).unwrap_err().to_string();
    assert!(refusal(Owner { cluster: 8, ..OWNER }).contains("another cluster"));
    assert!(refusal(Owner { node: NodeId(4), ..OWNER }).contains("id 3"));
    let future = recover_from(dir.path(), &format::header_of_version(9 << 32 | 77));
    assert!(future.unwrap_err().to_string().contains("format 9.77"));
}

/// Makes every new file fail as on a full disk, once.
fn refuse_next_draft(dir: &Path) {
    symlink("/dev/full", dir.join("catalog.log.new")).unwrap();
}

#[tokio::test]
async fn a_log_that_cannot_be_rewritten_is_kept_and_nothing_is_acknowledged_until_it_can() {
    let dir = tempfile::tempdir().unwrap();
    let (_, models) = three_records(dir.path()).await;
    let draft = dir.path().join("catalog.log.new");
    fs::create_dir(&draft).unwrap();
    let mut rig = Rig::start(dir.path());
    let write = LogWrite::Append(SHARD, vec![1]);
    rig.log.push(1, vec![write.clone()]);
    assert!(rig.log.flush().await.unwrap_err().to_string().contains("cannot write"));
    assert!(rig.acknowledged.try_recv().is_err());
    assert_eq!(Log::recover(dir.path(), OWNER).unwrap(), models[2]);

    fs::remove_dir(&draft).unwrap();
    rig.log.flush().await.unwrap();
    assert_eq!(rig.acknowledged.recv(), Ok(1));
    rig.model.apply([write]);
    assert_eq!(Log::recover(dir.path(), OWNER).unwrap(), rig.model);
}

#[tokio::test]
async fn a_log_goes_on_in_place_over_a_torn_tail() {
    let dir = tempfile::tempdir().unwrap();
    let (mut bytes, mut models) = three_records(dir.path()).await;
    let last = bytes.windows(100).position(|run| run == [b'C'; 100]).unwrap();
    bytes[last + 50..].fill(0xff);
    recover_from(dir.path(), &bytes).unwrap();
    let writes = [LogWrite::Append(SHARD, vec![1])];
    Place::new(dir.path(), OWNER).resume(None, &writes).unwrap();
    models[1].apply(writes);
    assert_eq!(Log::recover(dir.path(), OWNER).unwrap(), models[1]);
}

#[tokio::test]
async fn a_compaction_that_fails_costs_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let mut rig = Rig::start(dir.path());
    rig.write(LogWrite::Append(ROOT, vec![1]));
    refuse_next_draft(dir.path());
    while dir.path().join("catalog.log.new").is_symlink() {
        rig.write(LogWrite::Replace(SHARD, vec![2; 400_000]));
    }
    rig.write(LogWrite::Append(ROOT, vec![3]));
    assert_eq!(rig.log.problem(), None);
    rig.log.stop().await;
    assert_eq!(Log::recover(dir.path(), OWNER).unwrap(), rig.model);
}

#[tokio::test]
async fn a_damaged_log_is_kept_aside() {
    let dir = tempfile::tempdir().unwrap();
    let (mut bytes, _) = three_records(dir.path()).await;
    bytes[0] ^= 1;
    assert_eq!(recover_from(dir.path(), &bytes).unwrap(), Records::default());
    assert_eq!(fs::read(dir.path().join(file::DAMAGED_NAME)).unwrap(), bytes);
}
