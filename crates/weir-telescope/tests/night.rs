//! A small night on an ordinary folder, one step after another.

use std::fs;
use std::path::Path;

use anyhow::Result;
use weir_telescope::log::{Logs, Role};
use weir_telescope::night::{self, Night, ReadOrder, Summary};
use weir_telescope::task::TaskArgs;

const NIGHT: Night = Night {
    writers: 3,
    calibrators: 2,
    imagers: 2,
    scans: 7,
    chunk: 20_000,
    call: 4096,
    pace: 0,
    calibrate_pace: 0,
    backlog: 0,
    calibrate_work: 3,
    image_work: 2,
    scheduled: false,
    order: ReadOrder::Sorted,
};

type Program = fn(&Night, &TaskArgs) -> Result<()>;

fn step(folder: &Path, program: Program, tasks: u32) -> Result<()> {
    step_of(&NIGHT, folder, program, tasks)
}

fn step_of(night: &Night, folder: &Path, program: Program, tasks: u32) -> Result<()> {
    (0..tasks).try_for_each(|task| {
        let (root, logs) = (folder.to_owned(), folder.join("logs"));
        program(night, &TaskArgs { root, task, seed: 9, logs, start_at: None, gate: false })
    })
}

fn calibrated() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    step(folder.path(), night::ingest, NIGHT.writers).unwrap();
    step(folder.path(), night::calibrate, NIGHT.calibrators).unwrap();
    folder
}

#[test]
fn a_whole_night_is_summed_up_and_half_of_one_is_refused() {
    let folder = calibrated();
    let logs = || Logs::read(&folder.path().join("logs")).unwrap().files;
    assert!(Summary::of(&logs()).is_err());
    step(folder.path(), night::image, NIGHT.imagers).unwrap();
    assert_eq!(Summary::of(&logs()).unwrap().raw_files, 21);
    for image in logs().iter().filter(|file| file.role == Role::Image) {
        let bytes = fs::read(folder.path().join(NIGHT.image_path(image.series))).unwrap();
        assert_eq!(night::digest(&bytes), image.digest);
    }
}

#[test]
fn each_step_notices_damaged_input() {
    type Damage = fn(&mut Vec<u8>);
    let damages: [(Damage, &str); 3] = [
        (|bytes| bytes[5000] ^= 1, "wrong bytes between offsets 4096 and 8192"),
        (|bytes| bytes.truncate(8192), "end-of-file after 8192"),
        (|bytes| bytes.extend([0; 8]), "longer than"),
    ];
    for (damage, message) in damages {
        for (stage, reader) in [("raw", night::calibrate as fn(&_, &_) -> _), ("cal", night::image)]
        {
            let folder = calibrated();
            let path = folder.path().join(stage).join("scan00005/chunk00001.vis");
            let mut bytes = fs::read(&path).unwrap();
            damage(&mut bytes);
            fs::write(&path, bytes).unwrap();
            let error = format!("{:#}", step(folder.path(), reader, 2).unwrap_err());
            assert!(error.contains(message) && error.contains("chunk00001"), "{error}");
        }
    }
}

#[test]
fn imaging_notices_a_missing_chunk() {
    let folder = calibrated();
    fs::remove_file(folder.path().join("cal/scan00000/chunk00002.vis")).unwrap();
    let error = format!("{:#}", step(folder.path(), night::image, 1).unwrap_err());
    assert!(error.contains("it lists 2 of 3 chunks"), "{error}");
}

#[test]
fn a_scheduled_night_makes_the_same_images_in_every_order() {
    let images = |order, calibrators| {
        let night = Night { scheduled: true, order, writers: 20, calibrators, ..NIGHT };
        let folder = tempfile::tempdir().unwrap();
        step_of(&night, folder.path(), night::ingest, night.writers).unwrap();
        step_of(&night, folder.path(), night::calibrate, night.calibrators).unwrap();
        step_of(&night, folder.path(), night::image, night.imagers).unwrap();
        let summary = Summary::of(&Logs::read(&folder.path().join("logs")).unwrap().files).unwrap();
        assert_eq!((summary.raw_files, summary.scans.len()), (140, 7));
        let image = |scan| fs::read(folder.path().join(night.image_path(scan))).unwrap();
        (0..night.scans).map(image).collect::<Vec<_>>()
    };
    assert!(images(ReadOrder::Each, 30) == images(ReadOrder::Sorted, 7));
}
