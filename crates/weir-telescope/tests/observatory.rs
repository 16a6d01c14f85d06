//! An observatory's programs on an ordinary folder, one step after another.

use std::fs;

use weir_telescope::observatory::{Duty, Folder, Observer, Sky};

const SKY: Sky = Sky {
    seed: 5,
    bands: 4,
    busy_bands: 1,
    calibrators: 6,
    ranks: 1,
    steady: false,
    scans: 2,
    scan_us: 1000,
    chunk_bytes: 50_000,
    pieces: 7,
};

#[test]
fn each_reader_notices_a_wrong_byte_a_wrong_length_and_a_missing_file() {
    let root = tempfile::tempdir().unwrap();
    let folder = Folder { root: root.path().to_owned() };
    let run = |duty| Observer::new(&SKY, &folder, 0).run(duty, &mut |_| Ok(()));
    (0..4).for_each(|band| run(Duty::Ingest { band }).unwrap());
    (0..6).for_each(|task| run(Duty::Calibrate { task }).unwrap());
    (0..2).for_each(|scan| run(Duty::Rank { scan, rank: 0 }).unwrap());
    for (name, reader) in [
        ("raw/0001/0002.vis", Duty::Chunk { scan: 1, band: 2 }),
        ("cal/0001/0002.vis", Duty::Rank { scan: 1, rank: 0 }),
        ("planes/0001/0000.fits", Duty::Planes { rank: 0 }),
    ] {
        let path = root.path().join(name);
        let right = fs::read(&path).unwrap();
        let mut flipped = right.clone();
        flipped[5000] ^= 1;
        for wrong in [flipped, right[..4096].to_vec(), [&right[..], &[0]].concat()] {
            fs::write(&path, wrong).unwrap();
            let error = format!("{:#}", run(reader.clone()).unwrap_err());
            assert!(error.contains(&format!("{name} is wrong")), "{error}");
        }
        fs::remove_file(&path).unwrap();
        assert!(run(reader.clone()).is_err(), "{name} was not missed");
        fs::write(&path, right).unwrap();
        run(reader).unwrap();
    }
}

#[test]
fn the_sum_notices_a_band_that_is_in_no_part_or_in_two() {
    let (root, sky) = (tempfile::tempdir().unwrap(), Sky { ranks: 2, scans: 1, ..SKY });
    let folder = Folder { root: root.path().to_owned() };
    let run = |duty| Observer::new(&sky, &folder, 0).run(duty, &mut |_| Ok(()));
    (0..4).for_each(|band| run(Duty::Ingest { band }).unwrap());
    (0..6).for_each(|task| run(Duty::Calibrate { task }).unwrap());
    for (others, is_right) in [(&[2][..], false), (&[1, 2, 3], false), (&[2, 3], true)] {
        for (part, bands) in [(0, &[0, 1][..]), (1, others)] {
            let chunks =
                bands.iter().map(|band| format!("cal/0000/{band:04}.vis").into()).collect();
            run(Duty::Part { scan: 0, part, chunks }).unwrap();
        }
        assert_eq!(run(Duty::Sum { scan: 0 }).is_ok(), is_right, "{others:?}");
    }
    run(Duty::Images).unwrap();
}
