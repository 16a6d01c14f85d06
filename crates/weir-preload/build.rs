//! Compiles this crate a second time, as the shared object that it embeds.
//!
//! Cargo cannot yet depend on another package's `cdylib`, and `cargo install` would leave one behind.

use std::env::var;
use std::error::Error;
use std::path::PathBuf;
use std::process::Command;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=src");
    println!("cargo::rustc-check-cfg=cfg(preloaded)");
    let library = PathBuf::from(var("OUT_DIR")?).join("libweir.so");
    let is_supported = ["x86_64", "aarch64"].contains(&&*var("CARGO_CFG_TARGET_ARCH")?)
        && var("CARGO_CFG_TARGET_ENV")? == "gnu";
    if !is_supported {
        return Ok(std::fs::write(library, [])?);
    }
    let status = Command::new(var("RUSTC")?)
        .args(["src/lib.rs", "--crate-name=weir", "--crate-type=cdylib", "--edition=2024"])
        .args(["--cfg=preloaded", "--cap-lints=allow", "--target", &var("TARGET")?])
        .args(["-Copt-level=3", "-Clto", "-Ccodegen-units=1", "-Cstrip=symbols", "-Cpanic=abort"])
        // A thread that is cancelled in `read` unwinds through the library.
        .arg("-Cforce-unwind-tables")
        // Linking the C library would tie its functions to this host's release, and programs in a
        // container with an older one could not start. Before glibc 2.34, `dlsym` is in libdl.
        .arg("-Clink-arg=-Wl,--no-as-needed,-l:libdl.so.2")
        .args(var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")))
        .arg("-o")
        .arg(library)
        .status()?;
    if status.success() { Ok(()) } else { Err("cannot compile the preloaded library".into()) }
}
