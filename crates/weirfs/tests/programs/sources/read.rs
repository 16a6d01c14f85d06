//! read-rust WAY FILE [COPY]: copies FILE to standard output, or to COPY.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};

fn main() -> io::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let (path, mut out) = (&arguments[2], io::stdout().lock());
    match arguments[1].as_str() {
        "read" => out.write_all(&fs::read(path)?),
        "read_to_end" => {
            let mut bytes = Vec::new();
            File::open(path)?.read_to_end(&mut bytes)?;
            out.write_all(&bytes)
        }
        "lines" => {
            BufReader::new(File::open(path)?).lines().try_for_each(|line| writeln!(out, "{}", line?))
        }
        "io::copy" => io::copy(&mut File::open(path)?, &mut out).map(drop),
        "fs::copy" => fs::copy(path, &arguments[3]).map(drop),
        way => panic!("no such way: {way}"),
    }
}
