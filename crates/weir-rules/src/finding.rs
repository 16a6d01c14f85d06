//! Errors and warnings that point at a place in the pipeline file.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use miette::{Diagnostic, LabeledSpan, NamedSource, Severity, SourceCode};

const LONGEST_QUOTED_BYTES: usize = 2000;

/// A range of bytes in the file.
pub(crate) type Span = Range<usize>;

/// Something wrong, before it is tied to a file's name and text.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Fault {
    pub span: Span,
    /// The cause and, after a semicolon, the fix.
    pub message: String,
}

impl Fault {
    pub fn new(span: &Span, message: impl AsRef<str>) -> Fault {
        Fault { span: span.clone(), message: printable(message.as_ref()) }
    }
}

/// Escapes control characters, so that a name cannot forge a log line or drive a terminal.
pub(crate) fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for char in text.chars() {
        if char.is_control() { shown.extend(char.escape_debug()) } else { shown.push(char) }
    }
    shown
}

/// The file that findings quote.
#[derive(Clone, Debug)]
pub(crate) struct Source(Arc<NamedSource<String>>);

impl Source {
    pub fn new(file_name: &str, text: &str) -> Source {
        // Quoted lines go to a terminal. Replacing byte for byte keeps every span right.
        let mut safe = String::with_capacity(text.len());
        for char in text.replace("\r\n", " \n").chars() {
            if char.is_control() && !matches!(char, '\n' | '\t') {
                safe.extend(std::iter::repeat_n('?', char.len_utf8()));
            } else {
                safe.push(char);
            }
        }
        Source(Arc::new(NamedSource::new(printable(file_name), safe)))
    }

    pub fn invalid(&self, first: Fault, others: Vec<Fault>) -> Invalid {
        let others = others.into_iter().map(|fault| self.invalid(fault, Vec::new())).collect();
        Invalid { finding: self.locate(first), others }
    }

    /// In the file's order, each once.
    pub fn warnings(&self, mut faults: Vec<Fault>) -> Vec<Warning> {
        faults.sort_by(|a, b| (a.span.start, &a.message).cmp(&(b.span.start, &b.message)));
        faults.dedup();
        faults.into_iter().map(|fault| Warning(self.locate(fault))).collect()
    }

    fn locate(&self, fault: Fault) -> Finding {
        let text = self.0.inner();
        let start = text.floor_char_boundary(fault.span.start);
        let end = text.ceil_char_boundary(fault.span.end).max(start);
        let line = 1 + text[..start].matches('\n').count();
        Finding { source: self.clone(), span: start..end, line, message: fault.message }
    }
}

#[derive(Clone)]
struct Finding {
    source: Source,
    span: Span,
    line: usize,
    message: String,
}

impl Finding {
    /// `None` if the lines that would be quoted are too long to be of use, or to be drawn.
    fn source_code(&self) -> Option<&dyn SourceCode> {
        let source = &*self.source.0;
        let quoted = source.inner()[self.span.clone()].matches('\n').count() + 3;
        let mut lines = source.inner().lines().skip(self.line.saturating_sub(2)).take(quoted);
        lines.all(|line| line.len() <= LONGEST_QUOTED_BYTES).then_some(source as _)
    }

    fn labels(&self) -> Box<dyn Iterator<Item = LabeledSpan>> {
        Box::new(std::iter::once(LabeledSpan::underline(self.span.clone())))
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}: {}", self.source.0.name(), self.line, self.message)
    }
}

impl fmt::Debug for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Why a pipeline file was refused. It displays as `FILE:LINE: cause; fix`.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{finding}")]
pub struct Invalid {
    finding: Finding,
    others: Vec<Invalid>,
}

impl Diagnostic for Invalid {
    fn source_code(&self) -> Option<&dyn SourceCode> {
        self.finding.source_code()
    }

    fn labels(&self) -> Option<Box<dyn Iterator<Item = LabeledSpan> + '_>> {
        Some(self.finding.labels())
    }

    fn related(&self) -> Option<Box<dyn Iterator<Item = &dyn Diagnostic> + '_>> {
        Some(Box::new(self.others.iter().map(|other| other as &dyn Diagnostic)))
    }
}

/// Something legal that was probably not meant. It displays as `FILE:LINE: cause; fix`.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Warning(Finding);

impl Diagnostic for Warning {
    fn severity(&self) -> Option<Severity> {
        Some(Severity::Warning)
    }

    fn source_code(&self) -> Option<&dyn SourceCode> {
        self.0.source_code()
    }

    fn labels(&self) -> Option<Box<dyn Iterator<Item = LabeledSpan> + '_>> {
        Some(self.0.labels())
    }
}

/// The candidate that `word` is most likely a slip for.
pub(crate) fn closest<'c>(
    word: &str,
    candidates: impl IntoIterator<Item = &'c str>,
) -> Option<&'c str> {
    let fold = |text: &str| text.trim().to_lowercase().replace(['-', ' '], "_");
    let word = fold(word);
    let near = candidates.into_iter().filter_map(|candidate| {
        let allowed = (candidate.len() / 3).max(1);
        let distance = (word.len().abs_diff(candidate.len()) <= allowed)
            .then(|| strsim::osa_distance(&word, &fold(candidate)))?;
        (distance <= allowed).then_some((distance, candidate))
    });
    near.min().map(|(_, candidate)| candidate)
}
