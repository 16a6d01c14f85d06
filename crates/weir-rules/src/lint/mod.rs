//! Checks that compare rules. What must hang or lose data is an error, and the rest are warnings.

mod awaited;
pub(crate) mod declared;
mod dependencies;
mod sinks;
mod steps;
mod stores;

use crate::finding::{Fault, Span};
use crate::pattern::Example;
use crate::{Draft, Pattern, Stream};

#[derive(Default)]
pub(crate) struct Findings {
    pub errors: Vec<Fault>,
    pub warnings: Vec<Fault>,
}

impl Findings {
    fn error(&mut self, span: &Span, message: impl AsRef<str>) {
        self.errors.push(Fault::new(span, message));
    }

    fn warn(&mut self, span: &Span, message: impl AsRef<str>) {
        self.warnings.push(Fault::new(span, message));
    }
}

pub(crate) fn examine(draft: &Draft) -> Findings {
    let pipeline = &draft.pipeline;
    let mut findings = Findings { errors: draft.ambiguities.clone(), ..Findings::default() };
    if pipeline.files.is_empty() && pipeline.directories.is_empty() {
        findings
            .warn(&(0..0), "there are no rules, so no step waits for another's files to appear");
    }
    let files: Vec<&Pattern> = pipeline.files.iter().map(|rule| &rule.path).collect();
    let dirs: Vec<&Pattern> = pipeline.directories.iter().map(|rule| &rule.path).collect();
    for (index, (rule, span)) in pipeline.files.iter().zip(&draft.file_spans).enumerate() {
        if let Some(path) = example(&rule.path, &files[..index], span, &mut findings) {
            dependencies::examine_file(pipeline, rule, &path, span, &mut findings);
        }
        stream_has_readers(&rule.stream, &rule.readers, span, &mut findings);
        if rule.short_reads && rule.stream == Stream::Off {
            findings.warn(
                span,
                "short_reads does nothing unless the file is streamed; add stream = true",
            );
        }
    }
    for (index, (rule, span)) in pipeline.directories.iter().zip(&draft.dir_spans).enumerate() {
        if let Some(path) = example(&rule.path, &dirs[..index], span, &mut findings) {
            dependencies::examine_dir(pipeline, rule, &path, span, &mut findings);
        }
        stream_has_readers(&rule.stream, &rule.readers, span, &mut findings);
    }
    steps::examine(draft, &mut findings);
    let declared = declared::examine(draft);
    findings.errors.extend(declared.errors);
    findings.warnings.extend(declared.warnings);
    findings
}

/// A path that gets this rule. Warns if there is none.
fn example(
    path: &Pattern,
    earlier: &[&Pattern],
    span: &Span,
    findings: &mut Findings,
) -> Option<Vec<u8>> {
    let why = match path.example(earlier) {
        Example::Found(path) => return Some(path),
        Example::Unknown => return None,
        Example::Taken(takers) if takers.is_empty() => "no path has that form".into(),
        Example::Taken(takers) => {
            let names: Vec<String> =
                takers.iter().map(|&index| format!("\"{}\"", earlier[index])).collect();
            format!(
                "its paths all go to {}, above; the first match wins, so move it up",
                names.join(" or ")
            )
        }
    };
    findings.warn(span, format!("the rule for \"{path}\" can never match: {why}"));
    None
}

fn stream_has_readers(stream: &Stream, readers: &[String], span: &Span, findings: &mut Findings) {
    if *stream != Stream::Off && readers.is_empty() {
        findings.warn(
            span,
            "only listed readers are streamed to, and this rule has none; add \"readers\"",
        );
    }
}
