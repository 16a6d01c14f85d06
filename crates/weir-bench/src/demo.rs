//! `weir demo`: one small night on a local cluster, and the same night staged on disk.

use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use weir_telescope::log::Logs;
use weir_telescope::night::{Night, ReadOrder};

use crate::rig::{ClusterSpec, Lab, LabArgs, NightRun, Order, Site, say};
use crate::timeline::{self, STEPS};

/// Sized so that calibration and imaging together keep up with the sky on one core.
const NIGHT: Night = Night {
    writers: 4,
    calibrators: 2,
    imagers: 2,
    scans: 32,
    chunk: 2_000_000,
    call: 256 * 1024,
    pace: 20_000_000,
    calibrate_pace: 0,
    backlog: 0,
    calibrate_work: 256,
    image_work: 48,
    scheduled: false,
    order: ReadOrder::Sorted,
};
const PROGRESS_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct DemoArgs {
    /// How many servers to start
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(3..))]
    nodes: u32,
    #[command(flatten)]
    lab: LabArgs,
}

/// Runs the demo with the `weir` program at `weir_exe`, and the telescope beside it.
pub fn demo(args: DemoArgs, weir_exe: &Path) -> Result<()> {
    let (on_weir, staged) = run_both(&args, weir_exe)?;
    on_weir.check_same_images(&staged)?;
    Ok(std::io::stdout().write_all(comparison(&on_weir, &staged).as_bytes())?)
}

fn run_both(args: &DemoArgs, weir_exe: &Path) -> Result<(NightRun, NightRun)> {
    let (lab, seed) = (Lab::new(&args.lab, weir_exe)?, fastrand::u64(..));
    let spec = ClusterSpec {
        nodes: args.nodes,
        memory_bytes: 256 << 20,
        spill_bytes: 1 << 30,
        encrypted: true,
        preload: true,
    };
    say(format_args!("Starting {} weir servers, each with its own mount", spec.nodes));
    let cluster = Site::weir(&lab, spec, &NIGHT.pipeline(false))?;
    say(format_args!("Running a night of {} scans on weir, all three steps at once", NIGHT.scans));
    let on_weir = run_with_progress(&cluster, seed, Order::Together)?;
    drop(cluster);
    say(format_args!("Running the same programs on disk, one step after another"));
    let staged = run_with_progress(&Site::disk(&lab)?, seed, Order::Staged)?;
    Ok((on_weir, staged))
}

fn run_with_progress(site: &Site, seed: u64, order: Order) -> Result<NightRun> {
    let style = ProgressStyle::with_template("  {prefix:9} {bar:60} {percent:>3}%")?;
    let display = MultiProgress::new();
    let total_bytes = (0..NIGHT.scans)
        .flat_map(|scan| (0..NIGHT.writers).map(move |chunk| NIGHT.chunk_bytes(seed, scan, chunk)))
        .sum();
    let bars = STEPS.map(|(name, role)| {
        (
            display.add(ProgressBar::new(total_bytes).with_style(style.clone()).with_prefix(name)),
            role,
        )
    });
    let mut shown = Instant::now();
    NightRun::watched(site, &NIGHT, seed, order, &mut |logs| {
        if shown.elapsed() >= PROGRESS_EVERY {
            shown = Instant::now();
            let files = Logs::read(logs)?.files;
            for (bar, role) in &bars {
                let done = files.iter().filter(|file| file.role == *role);
                bar.set_position(done.map(|file| file.bytes).sum());
            }
        }
        Ok(())
    })
}

fn comparison(on_weir: &NightRun, staged: &NightRun) -> String {
    let (weir, disk) = (&on_weir.summary, &staged.summary);
    let span_s = weir.night_s.max(disk.night_s);
    let row =
        |label: &str, weir_s: f64, disk_s: f64| format!("{label:32}{weir_s:8.2} s{disk_s:8.2} s\n");
    [
        format!("\nOn weir, with two copies of every file\n{}", timeline::draw(&on_weir.files, span_s)),
        format!("Staged on disk\n{}{}\n", timeline::draw(&staged.files, span_s), timeline::axis(span_s)),
        format!("{:32}{:>10}{:>10}\n", "", "weir", "staged"),
        row("Whole night", weir.night_s, disk.night_s),
        row(
            "Last ingest close to last image",
            weir.last_close_to_last_image_s,
            disk.last_close_to_last_image_s,
        ),
        format!(
            "\nEvery byte of {} MB in {} raw files was checked, and both runs made the same {} images.\n",
            weir.raw_bytes / 1_000_000,
            weir.raw_files,
            NIGHT.scans
        ),
    ]
    .concat()
}
